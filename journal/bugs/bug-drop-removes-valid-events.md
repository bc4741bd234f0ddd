# `--invalid-events drop` removed valid events, and errors advised it

**Found by** an independent tester (a model).

**Symptom.** For the end date `NULL` the error named a column `end`, which the file lacks, and advised only the drop: 10 patients for 60.
Keys such as `99960` for `099960` were dropped as unknown.

**Cause.** The OMOP source computed ends itself, and passed an invalid one on as the value of a non-nullable column. Any unmatched key was
droppable.

**Fix.** The reader parses `end` as nullable and `events/ends.py` fills it, so the ordinary messages apply, under the field's name.
`events/dropping.py` refuses to drop a null marker in a nullable column, and advises the drop only for a value that cannot be null.
An unmatched key must have the patients' format.

The tester's script for `NA` ran the drop and expected it to succeed. It is now refused, which
`test_error_names_the_field_and_keeps_the_event` asserts.

**Same mistake elsewhere.** A schema without `days_supply` gave every open exposure one day. The load now reads that field anyway.

**Test.** `tests/ingest/omop/test_fields.py` and `tests/ingest/events/test_event_validation.py`.
