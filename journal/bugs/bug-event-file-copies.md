# A copy of an event table's file loaded too

**Found by** an independent tester (a model).

**Symptom.** With `old/measurement.csv` or `measurement.csv.gz` beside the table, every event counted twice: 60 patients for 15.

**Cause.** Events have no key, and only `--sql` compared its files.

**Fix.** `formats/copies.py` has the query's checks, and every loader calls it. `events/shared_events.py` also compares a
sample of each file's normalised events, which finds a copy under any name and in any format.

**Options.** Names alone miss `labs_final.parquet`. The CDM's primary keys would be exact, but exports omit them or number each part
from 1, and `--events` has none. A query's inputs have no dates, so two years of diagnoses can share most rows; they are not sampled.

**Open.** Two parts that overlap by less than half, and an export that is repeated within one file, load as repeated events.

**Test.** `tests/ingest/test_loader_agreement.py` and `tests/ingest/events/test_shared_events.py`.
