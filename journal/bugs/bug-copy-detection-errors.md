# Parts were refused as copies, and a copy in other shards counted twice

**Found by** an independent tester (a model).

**How it showed.** Disjoint files such as `part (1).csv` and `part (2).csv` were refused, and so were round-robin shards of hourly
readings under a schema without their value. 0.7.0 loads both. Two runs of one export, in 3 and 4 shards, gave 8,000 events for 4,000.

**Cause.** Names alone decided. Events were compared only by their stored values, and only between two files.

**Fix.** For an event table, a name only lowers the tolerated overlap from 50% to 2%. Two files share an event only if they have it
equally often and at the same times of day (`*_datetime` in OMOP); a file of dates matches any time. A file is also refused if under 10%
of its events are in no other file, and most occur two or three times in the table.

| Option | Why not |
|---|---|
| Ignore names | `old/labs.csv` with an overlap of 30% would load. |
| Hash the OMOP row id, or all unread columns | A second ETL run can renumber rows or stamp them, which would hide the copy. |
| Ignore events that repeat within a file | It hides the copy of a file whose events mostly repeat. |
| Over half of a file in the union of the others | Random shards of a source that records most events twice would be refused. |

**Open.** Shards whose events are equal in stored values, count and time are still refused, and must be merged. An earlier run in other
shards is missed if over 10% of each of its files has changed since.

**Test.** `tests/ingest/events/test_shared_events.py`, and the last three tests of `tests/ingest/test_loader_agreement.py`.
