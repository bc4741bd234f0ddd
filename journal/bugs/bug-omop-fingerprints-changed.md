# An OMOP snapshot of 0.7.0 could not be rebound

**Found by** a review (by a model).

**Symptom.** The same export had another fingerprint, so a restored site could not publish its id again. No release had this bug.

**Cause.** Three changes after 0.7.0: the fingerprint covered missing columns, `visit_code` had all the visits' codes as its vocabulary,
and dropped events no longer counted among the visits.

**Fix.** Missing columns are not hashed. Patients are hashed in a pass after the sort, once the codes that occur are known. Dropped events
with a patient are kept until the visits are resolved, which also gives a valid event the type of its dropped visit, as in Circe.

**Cost.** One more read of the sorted temporary files. With all changes to loading, 5 million OMOP events took 15.0, 15.6 and 16.0 s of
CPU time from Parquet instead of 17.7, 13.7 and 14.7, and 19.7, 16.8 and 22.1 s from CSV instead of 23.9, 21.4 and 26.9, on a busy machine.

A visit without a concept id gave its events a null `visit_code` in 0.7.0, and now gives concept 0. The second attempt of a rebinding
applies the old rule.

**Open.** The fingerprint still differs if `--invalid null` meets an invalid end.

**Test.** `test_fingerprint_equals_that_of_070` in `tests/ingest/omop/test_fields.py`, whose values 0.7.0 computed.
