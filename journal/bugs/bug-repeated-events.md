# Events counted twice if files were named as parts, or one file repeated an export

**Found by** independent testers (models), after [four](bug-event-file-copies.md) [earlier](bug-corrected-copy-counts-twice.md)
[partial](bug-overlapping-files-count-twice.md) [fixes](bug-dated-exports-count-twice.md).

**Symptom.** `part1.csv` with the years 2000 to 2019 and `part2.csv` with 2015 to 2029 loaded 105 events for 90. So did Hive partitions by
extract date, a minority of corrected rows under any name, and a file with an export appended twice.

**Cause.** The check guessed from a file's name whether to compare all events or a sample, and then applied thresholds of 2%, 50% and 90%.

**What no program can decide.** Each of these pairs can have equal bytes:

| Separate events | One event twice |
|---|---|
| `sodium.csv` and `potassium.csv` | A copy that converts a unit and its code |
| [Hourly readings](bug-numbered-chunks-are-refused.md), split within a day | An overlap in another time zone |
| Random shards | Parts that correct each other |

Only the source's id of an event tells them apart. So the load refuses all six, unless it has that id.

**Fix.** `events/repeats.py` has one rule, without names or samples. With an id, a patient's ids must differ. Without one, a patient's day must be
in one file. `--event-id TABLE=FIELD` names the id, which may be several fields, and replaces the renaming of files. The old name was
trusted; the id is checked on every row. Each partition of patients is hashed and sorted once, so memory is bounded as in the later sort.

The CDM's `TABLE_id` is used without the option, but trusted less. A second ETL run numbers its rows anew, so equal values in two files are
still refused. Some ETL programs reuse an id, so within one file only an equal id on one day is.

**Rejected.**

| Option | Why |
|---|---|
| Compare whole source rows | It misses a correction, another time zone, a row number and an extract date. It refuses shards whose source repeats a row. |
| Take any unique field for the id | A row number or a load's UUID is unique across two exports. |
| An option that only asserts that the files are disjoint | It would stay in the script when a second export lands in the directory. |
| Refuse equal rows in one file | 0.7.0 documents that repeated events count, and two diagnoses of one day are such rows. An export without ids would have no remedy. |

Instead, a file is refused if its events' numbers of copies have a common factor. That stops at the first partition with a unique event.

**Left.** One file without ids that repeats a part of an export (an expected failure), and under `--omop` repeats with new ids, in one file
or with corrected values. The latter is a valid CDM table, which Circe counts too. A correction of the date needs an id.

**Test.** `tests/ingest/events/test_repeats.py`, and the last tests of `tests/ingest/test_loader_agreement.py`. Tests that loaded parts with shared
days now pass `--event-id`, or split by patient. Those of the sample were deleted with it.

**Cost.** Shards without ids that share a patient's day loaded under 0.7.0, and now need fields that tell the events apart, or a merge.
`benchmarks/event_load.py` with 50 million events, on 4 threads of a shared machine, three alternating runs, in ns of CPU time per event:

| Export | Before | After |
|---|---|---|
| Parts by patient | 471, 472, 426 | 405, 348, 446 |
| Random shards, now with an id | 580, 600, 586 | 580, 573, 565 |

Peak memory rose by up to 10% with these integer ids. With text UUIDs, an independent tester (a model) measured 742 MiB against 560.
An id takes 8 more bytes of temporary files per event.
