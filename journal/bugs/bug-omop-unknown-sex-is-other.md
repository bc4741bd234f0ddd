# The OMOP recipe counted an unknown sex or race as `other`

**Found by** an independent tester (a model), from reading the recipe.

**Cause.** Only concept 0 was null. Exports also use the deprecated concepts 8551 and 8552, which mean unknown, so two
sites with the same patients could report different counts of `other`.

**Fix.** Both are null.

**Test.** `test_unknown_sex_and_race_are_null` in `tests/client/test_omop_observation.py`.
