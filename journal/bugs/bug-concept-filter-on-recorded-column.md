# A concept filter on a `_recorded` column omitted descendants

**Found by** an independent tester (a model): a count of 5 for 20.

**Cause.** `build_concept_filter` let one ancestor stand for its subtree in whatever column it was given.
`conditions_recorded` has no ancestors.

**Fix.** For such a column it lists every concept of the set, within the limit on codes. Substituting `conditions`
would have given the same persons, but fails on a schema that has kept only the recorded column.

**Test.** `test_concept_set_selects_its_persons` in `tests/client/test_concept_sets.py`.
