# Ingest, the fingerprint and the first store

All timings: reference schema, synthetic rows with 8.5 codes each, 4 threads of a shared 32-core
AMD EPYC host. Its speed varied a lot: the same code took 6.1 to 17.1 s for one step. Only
alternating runs are comparisons.

## Problem

20 million rows must be published in 60 s on 4 cores, which leaves about 15 s to read, validate
and fingerprint them, in bounded memory. The fingerprint keys the noise, so it can never change,
and it must be collision-resistant and independent of order, format and library.

## The fingerprint

| Option | Verdict |
|---|---|
| DuckDB's `hash()`, summed | Not stable between versions, and not cryptographic. Not tried. |
| Sum or XOR of per-row digests | Generalised birthday attacks break it at 256 bits. Not tried. |
| `hashlib` per row, digests sorted | 20 million calls under the GIL, estimated at 10 s or more alone. Not tried. |
| **Partition by key, sort each partition by key, hash whole columns** | Chosen. |

Keys are unique, so sorting by key is a canonical order, and the same sort finds repeated keys.
128 partitions bound the memory and run in parallel. SHA-256 sees large arrays with the GIL
released: 2.1 CPU-seconds for 20 million rows. Codes are hashed as ranks in the sorted vocabulary.
Ranks within one batch have the same order as global ranks, so each row's codes are sorted once,
when first read, and only remapped later.

A Parquet dictionary can list codes that no row uses. They would shift the ranks, so they are
dropped.

| Change (8 million rows, alternating) | Before | After |
|---|---|---|
| One concatenation and one `take` per partition, not NumPy calls per run, partition and column | 9.4 s, 8.3 s | 3.4 s, 2.7 s |
| Parquet row groups decoded on 2 threads, batches aligned with them | 7.7 s, 5.4 s | 5.9 s, 4.1 s |

An unpaired run first suggested that the second change was a loss (3.4 s, then 6.2 s). That was the
host. At 20 million rows, reading takes 9 to 12 s and the fingerprint 4 s. The largest costs left
are the two row permutations (5.6 and 2.3 CPU-seconds) and Parquet decoding (4.1). With a 512 MiB
limit, reading takes 27 s. The likely cause is that each smaller batch sorts its vocabulary again.

## Values

Python parses each distinct value once, with exact fractions, and NumPy maps the result to rows.
That gives one parser for CSV and Parquet. Numeric Parquet columns can have a distinct value per
row, so they are rounded in floating point, and only values near a tie, out of range or equal to a
null token go through the parser. Text with millions of distinct numbers still goes through it.

A float is rounded as its shortest spelling. Rounding the binary value would turn 0.15 into 0.1
from Parquet and 0.2 from CSV, and the fingerprint would depend on the format. A fraction in an
integer column is refused: an age of 17.6 would silently become an adult's.

Of 72 generated variants of one CSV file, 40 loaded alike, 28 were refused with their cause, and 3
changed the data on purpose. One differed silently: keys saved as `7.0`. They now equal `7`. Two
more silent misreads came from reading the code: a `Total` row whose sums are in range, and lists
separated by `;`. Arrow's CSV reader accepts an unclosed quote, so a line break inside any field
triggers a strict pass with the standard library's parser.

## The store

This store and its scan were later replaced: see [scan.md](scan.md).

One DuckDB table of ordinals, and a (code, row) table per codes column, filled in order by a
counting sort.

| Layout (8 million rows) | Bytes a row |
|---|---|
| Batches of any size | 31.9; 153 of 973 blocks were free |
| **Batches of exactly one row group** | 26.4 |
| The same data copied with the latest storage version, or with forced bit-packing | 26.3, 26.4 |
| Copied with 64 KiB blocks | 24.3, 30% slower to write |
| Copied with row groups 8 times larger | 23.8, 3 times slower to write |

Sorting each run's postings on the thread pool cut the write of 20 million rows from 15.5 s and
15.8 s to 10.2 s and 9.8 s (not alternating).

## The scan

A semi-join per code list needs a hash table as large as the cohort. Under a small memory limit it
would spill patient rows to disk, or fail depending on the records. So DuckDB returns each filter
and code list as a bitmap (`bitstring_agg`), and NumPy combines them.

| 11 million rows, one thread | Time |
|---|---|
| Filtered count | 50 ms |
| The same filter as a bitmap | 118 ms |
| Filtered `GROUP BY` | 96 ms |
| `GROUP BY` filtered by `get_bit` on a bitmap parameter; on a scalar subquery | 466 ms; 800 ms |

The guess that `get_bit` would be cheap was wrong, so DuckDB reads the columns in blocks and NumPy
sums the selected rows. Caching the cohort's gathered columns cut 50 means of one column on one
cohort from 8.9 s to 0.7 s. At 20 million rows, a count takes 0.25 s, a histogram with codes 0.6 s,
a mean by sex 0.9 s, 20,000 cells 0.6 to 0.8 s, and 2,000 codes 0.6 to 1.0 s. The process peaks at
336 MB.

## Rows with thousands of codes

The OMOP sample (2,694 rows, 37 million codes) took 2.6 GiB under a limit of 2 GiB. Batches were sized
by rows alone, so the whole table was one batch, at about 40 working bytes per code, on top of DuckDB's
half of the limit. Peak resident memory, one run each on a busy machine:

| Change | Peak | Note |
|---|---|---|
| None | 2,640 MiB | 1,161 MiB of it before the first batch, in the query |
| Fetch 128 rows from DuckDB, not 50,000 (query alone) | 1,112 against 1,109 MiB | Wrong guess: the fetch was not the cause here, though it is unbounded for more rows |
| Split batches by codes, and fetch 2,048 rows | 1,545 MiB | Kept; the fingerprint is the same |

Ctrl-C during a query could hang: DuckDB turns the signal into an error, then waits for its worker
threads without interrupting them. The query now runs on a thread, and the caller interrupts it.

## Whole loads

Measured with the reference schema and synthetic rows of 8.5 codes each, on 4 threads of a shared
AMD EPYC host, by timing `stickystats.store.ingest.load_snapshot`:

| Source | Validate and fingerprint | Whole load | Peak heap | Store |
|---|---|---|---|---|
| Parquet, 20 million rows | 13 s | 24 s | 780 MiB | 30.1 bytes a row |
| The same, `--memory-limit 512` | 34 s | 51 s | 420 MiB | |
| CSV, 3 million rows (397 MB) | 6 s | | | |
