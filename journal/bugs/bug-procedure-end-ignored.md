# `procedure_end_date` was ignored

**Found by** an independent tester (a model).

**Symptom.** Every procedure of a CDM 5.4 export lasted one day, also in an analyst's own definitions.

**Cause.** The mapping followed Circe, which ignores the field.

**Fix.** The load reads it if the file has it. The importer adds `UNTIL e.start + 1` where a definition reads a procedure's end.

**Rejected.** Adding `UNTIL` to every procedure criterion would give each such cohort a new identity, and so a second charge.

**Cost.** A cohort that reads a procedure's end has a new identity. To rebind an id of 0.7.0, `site publish` loads a second time with
that version's ends if the first fingerprint differs.

**Test.** `test_site_validates_publishes_and_rebinds_procedure_ends` in `tests/ingest/omop/test_fields.py`, and
`test_procedure_lasts_one_day_wherever_its_end_is_read` in `tests/atlas/test_against_circe.py`.
