# An open or early observation period removed its person from every cohort

**Found by** an independent tester (a model).

**Symptom.** With `--null 9999-12-31` a period lasted one day. With `--invalid-events drop`, one from before 1921 was omitted: 1,726 persons
for 1,800 in OHDSI's GiBleed sample.

**Cause.** Periods had the default end and the drop rule of events, although every cohort depends on them.

**Fix.** A period has no default end, and is dropped only if its key is no patient's. `schema omop` admits periods from 1850.

**Rejected.** Clamping a period to the bounds changes `period_start`, and so criteria on a period's length, without a message.

**Test.** `test_observation_period_can_start_at_birth_but_needs_an_end` in `tests/ingest/omop/test_fields.py`, and
`test_drop_does_not_suppress_other_errors` in `tests/ingest/events/test_event_validation.py`.

**The refusal of an open period stays.** The export lacks the date of the extract, and any substitute decides who has enough follow-up.
Circe drops a person whose period has a null end, and gives one that ends on `9999-12-31` eight millennia of observation. A schema whose `end`
admits that date loads it (`test_period_can_end_in_9999_if_the_schema_declares_it`), but that is no default, since rates would be wrong
without a message. `test_open_observation_period_loads` is expected to fail.
