# A vocabulary built without its CPT concepts or ancestors

**Found by** an independent tester (a model).

**Symptom.** `descendants` counted 10 for 60 without `CONCEPT_CPT4.csv`, and 0 for 50 with an empty `concept_ancestor`.

**Cause.** The listing ignored the first file, and only the presence of the second was checked.

**Fix.** `CONCEPT_CPT4.csv` is a part of `concept`. The build stops if no concept has an ancestor, and an empty `concept_relationship`
refuses `mapped`. Generated variants of a file showed that a `concept_code` such as `6809.0` vanished from its system; it stops the build too.

**Open.** A descendant without a row in `concept` is left out, as in Circe. An extract of a vocabulary can have such rows, so the build accepts them.

**Test.** `tests/ingest/vocabulary/test_build.py`.
