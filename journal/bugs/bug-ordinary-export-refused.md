# Ordinary exports were refused

**Found by** an independent tester (a model).

**Symptom.** `site validate SITE --omop` was wrong usage. A quoted TSV file was read without quoting. `--invalid-events drop` stopped at a column
with `rare_value`. An end date was ambiguous although its start proved the order.

**Cause.** In turn: a test for PATH or `--sql`; a guess from the header's quotes; rows that were kept before their count was known;
evidence per column.

**Fix.** An export uses the ordinary reader, and a vocabulary's TSV file is unquoted only if it is malformed otherwise. A table whose possibly
rare values prove frequent is read again without them. `start` and `end` share their evidence.

**Test.** `test_site_validates_publishes_and_rebinds_procedure_ends` in `tests/ingest/omop/test_fields.py`, `quoted_tsv` in `tests/ingest/test_loader_agreement.py`, and
`tests/ingest/events/test_event_validation.py`.
