# The OMOP recipe refused a deprecated concept

**Found by** an independent tester (a model). No released version was affected.

**Symptom.** One recorded concept that was since deprecated stopped the load of a complete export.

**Cause.** The check for a truncated `concept_ancestor` requires each recorded concept as its own ancestor. A deprecated
concept has no rows there.

**Fix.** The check exempts a concept whose `invalid_reason` in the optional table `concept` is `D` or `U`. Any other
concept still needs its row, so a truncated table is detected as before.

**Tests.** `test_deprecated_concept_needs_no_row_in_concept_ancestor` and the two tests after it, in
`tests/client/test_omop_observation.py`.

**Wrong guess.** Reading two columns looked harmless, but the load searches every text column for summary rows, and
refused a concept named `Grand total`. A join on `concept_id` solved that for 440 concepts, but not for 3 million, where
the id could be a count. The recipe therefore also compares `concept_name` with `%total%`.

**Cost.** An exported `concept` was ignored, and must now be readable. Athena's unquoted file needs `--quoting none`, and
`CONCEPT_CPT4.csv` beside it stops the load. Both errors name the remedy. With 3 million generated concepts, a validation
of OHDSI's sample took 25 s instead of 14 s, in one run on a shared machine. A real Athena download was not tried.
