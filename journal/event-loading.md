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

## The memory limit

Three parts of a load grew with the export: the ids of all OMOP visits, once per table and batch; a table's runs, twice;
and a mapping of the whole store for its verification. The writer's threads could also use the whole limit, and a block
that exceeded it was not refused.

| Part | Chosen | Rejected, on paper |
|---|---|---|
| Visits | Events carry the id into their partition, where all of a patient's tables meet. This also removes a pass over the export. | Sorted arrays in mapped files keep that pass, and add a search per event. |
| Runs | A temporary file, read once per range of codes | A file per range needs the ranges' sizes in advance. |
| A block or partition beyond the limit | A refusal that names the limit | Splitting a block changes the store's layout. |

With 12 million visits of 409,600 patients and a limit of 256 MiB, the heap peaked at 262 MiB instead of 1,258, and
the load took 17 s of CPU time instead of 54. The fingerprint was the same. About 80 bytes per patient, and the distinct
codes, remain outside the limit. Two rules changed: a visit that is dropped as invalid gives no `visit_code`, and a
repeated visit id stops the load only within one person.

Arrow's allocator kept 70 MiB that its threads had freed. Releasing it after each flush alone gained nothing; it had to be
released before the patients' index is built.

## Two billion events

`event_release --sites 2 --copies 977 --threads 16 --memory-limit 4096`, once, at `93b59232`, on 16 cores of a Xeon whose
other 16 were overloaded. The build directory was on tmpfs, and the export and the replica on disk. It took 494 s, and the
target is 480. The heap peaked at 2,822 MiB, and the store has 11.9 bytes per event.

| Stage | Seconds | Cores used | Limited by |
|---|---|---|---|
| Hashing the export twice, and the patients' table | 26 | 1.2 | One thread |
| Reading the events | 188 | 3.8 | The GIL: 58% held, and the rest mostly handed over between NumPy calls |
| Sorting | 60 | 5.3 | Not profiled |
| Encoding | 63 | 5.0 | Probably the one thread that wrote the blocks |
| Checksums, and the replica's check of the export | 21 | 2.5 | |
| Upload | 99 | | The replica syncs each chunk, and then pauses for twice that time to protect its log. |
| The replica's verification and load, within 19,000 MiB | 35 | | SHA-256 on three threads |

Before that run, parsed integers and dates moved into sorted arrays, Arrow joined each patient's records for the
fingerprint, and the store's checksum became that of its parts. On 100 million events, those changes together reduced the
samples that held the GIL from 2,287 to 1,492, and the CPU time from 715 to 650 ns per event.

I had assumed that NumPy's releases of the GIL make threads scale. With about 200 calls per batch, 16 threads used 3 to 4
cores. In single runs on 195 million events, reading took 14.8 s with 16 threads and batches of 220,000 rows, 14.4 s with
800,000 rows, and 8.2 s with 8 threads and 500,000 rows; the machine was too busy to act on that. Worker processes would remove the limit.

After that run, Arrow took over the join of buffered batches, a batch's keys were deduplicated, the threads wrote their own
blocks, and the export was hashed on four threads. A second run shared its cores with a fault run, and was stopped: its reading took 252 s, with
the same CPU time. A comparison on a quiet machine had too short a timeout. So these later changes have no measured gain.

## The wait after a start

Releases took up to 51 s just after a network started. Stack samples of a replica with a store of 24 GB showed why: every scan,
even one without events, waited for a hash of the whole file, whose pages were then evicted and read again for the load.
The hash now uses three threads. With only that change, releases without events waited up to 14 s, and those with events 29 s. A first
scan now skips that hash, since each part is verified as it loads; a test covers this, but the wait was not measured again.

## The size of an OMOP store

A `measurement` has 345 bits: 32 for dates, 21 for the visit, 168 for seven codes and 123 for three numbers. No cheap
change saves much.

| Option | Saving | Why not |
|---|---|---|
| Widths per block, or per column's distinct codes | Most of it | One patient's value could widen the column for all others, which no bound on that patient's time covers. |
| A declared limit of 4,095 codes for `type`, `unit`, `operator`, `specialty` and `visit_code` | 7.5 bytes of a measurement | It needs a new schema option. |
| Deleting the columns that the PhenotypeLibrary does not read | Its benchmark has 11.9 bytes per event | A steward can do so today. |
