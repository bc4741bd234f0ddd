# The OMOP recipe refuses a deprecated concept

**Found by** an independent tester (a model). No released version was affected. The bug is open.

**Symptom.** One recorded concept that was since deprecated stops the load of a complete export. The error names the remedy:
add a row that lists the concept as its own ancestor.

**Cause.** The check for a truncated `concept_ancestor` requires each recorded concept as its own ancestor. A deprecated
concept has no rows there.

**Failed attempt.** The check exempted a concept whose `invalid_reason` in the optional table `concept` was `D` or `U`. That made
`concept` a table of the query, so every check of a load applied to it. Another tester (a model) validated 9 exports without a deprecated
concept, which all loaded before, and 5 were refused:

- `CONCEPT_CPT4.csv` beside `CONCEPT.csv` counted as an unread part. So did a file of local concepts, with or without `CONCEPT.csv`.
- An empty `concept.csv` stopped the load.
- Athena's unquoted file can need `--quoting none`, which applies to every file, and so broke a quoted `person.csv`.

With 3 million generated concepts, a validation of OHDSI's sample also took 25 s instead of 14 s, in one run on a shared
machine. The attempt was reverted. A real Athena download was not tried.

**Why no rule on the other tables works.** An export with a deprecated concept, and one whose `concept_ancestor` lost a standard
concept's rows, can have the same bytes in every table that the recipe reads. Loading the second omits that concept's persons from
each ancestor's count, so both are refused.

**Tests.** `test_deprecated_concept_needs_no_row_in_concept_ancestor` in `tests/client/test_omop_observation.py` is expected to fail.
`test_other_vocabulary_files_do_not_stop_the_load` fails with the attempt.
