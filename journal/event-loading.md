# Loading event tables

## Design

The store gives patients random positions, and its writer needs events by position. So the load writes the rows
first, then reads the events once, and appends them to about 1,024 files per table, by range of positions. Each
range is then sorted, checked, thinned and hashed in memory. Partitioning by a hash of the key, as the patients'
table does, would need a second shuffle for the store. That option was not built.

Positions differ between loads, so the fingerprint hashes each patient, and then those digests in order of keys.
It covers the events after thinning: raising `max_events` changes it only if the stored events change.

## Where the specification is silent

| Case | Decision | Reason |
|---|---|---|
| `end` before `start` | An invalid event | It reveals exchanged columns or a wrong date order. |
| An ambiguous value under `--invalid-events drop` | Stops the load | Dropping would lose every date up to the 12th. |
| Every event of a table is invalid | Stops the load | Usually the keys have another format. |
| Periods that share one day | Overlap | An event on that day would have two periods. |
| Thinning | Keeps all periods, and the first and last event per value of every code column | If those exceed `max_events`, the load stops. |
| A file given twice | Stops the load | Repeated events count, so nothing else detects it. |

## Measurements

`python -m benchmarks.event_load`, 4 threads, a limit of 2,048 MiB, one run each, before the store encoded events.

| Export | Events | Million per second | CPU ns per event | Peak MiB |
|---|---|---|---|---|
| Parquet, grouped by patient | 100 million | 4.80 | 412 | 787 |
| Parquet, random order | 25 million | 3.35 | 663 | 863 |
| 3 CSV files, read in sequence | 20 million | 1.60 | 882 | 841 |
| The same, read in parallel | 20 million | 1.79 | 1,122 | 913 |
| The same, with a lock on each parse cache | 20 million | 2.25 | 1,024 | 930 |
| Parquet, grouped, 4 files in parallel (removed) | 100 million | 3.97 | 423 | 1,121 |
| Parquet, grouped, with the lock | 100 million | 5.34 | 385 | 792 |

The last four ran under a sampling profiler, on a busy machine. I expected the single reader to limit CSV. Parallel
readers gained only 7 to 12%: threads were parsing the same new codes, and RE2 releases the GIL for each. Python still
looks up each batch's distinct values and hashes each patient, so the rate will not grow in proportion to threads.
