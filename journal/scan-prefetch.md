# Tuning the scan of format 4

## Problem

The scan of 0.4.0 took twice the CPU time of 0.3.0's, and its heavy shapes set the p99.
[Format 4](timing-linear-work.md) gave up bitmaps for prefixes, and reads postings in every block.

Up to the result, figures are CPU ms per release on 11 million rows, on a busy Zen 5 with AVX2 forced and cold caches.
The variants ran in random order on each request, twice, and the faster time counts. Their values were
compared. Runs differ by about 10%, so each line compares within one run.

## Each change alone

| Change | Shape | Before | After | Kept |
|---|---|---|---|---|
| `14d0b34`: format 4, against 0.4.0 | mix | 2.45 | 2.51 | Yes |
| | 2,000 codes | 7.9 | 13.7 | |
| Tally by the axes' raw bits, transposed by delta swaps, and map to cells at the end | 20,000 cells | 22.1 | 9.6 | Yes |
| Plan a stripe's zones first, and prefetch the next block from inside the compute loops | mix | 2.16 | 1.93 | Yes |
| `d7c4a1c`: compare a whole chunk in 16 registers, count without materialized intervals, and group only the patterns that overlap | mix | 2.07 | 1.93 | Yes |
| A prefetch queue of 2,048 chunks, not 512 | baseline table | 18.7 | 17.8 | Yes |
| `7bfa82e`: one code directory per stripe | mix | 2.45 | 2.37 | No: another format |
| | 2,000 codes | 16.4 | 13.7 | |
| Skip the postings of a block without live chunks | count | 0.96 | 0.88 | No: one window would decide on 16 chunks' postings |
| | 2,000 codes | 11.3 | 7.5 | |
| Half the threshold for bitmaps | mix | 2.10 | 2.06 | No: about 9 more bytes a row |
| Age first in the sort key | mix | 2.10 | 2.03 | No |
| Stripes of 16 blocks, with the longer queue | mix | 2.10 | 2.05 | No: twice the memory per pattern |
| Prefetching to L2, or non-temporally | mix | 2.56 | 2.58, 2.56 | No |

## Roofline

The first guess was that memory bounds the scan. With every read redirected to cached addresses, the mix
fell only from 2.56 to 1.75 ms. Instructions bound it, above all when two threads share a core. Callgrind
counts 2.9 million for a count, 7.0 million for a breakdown and 16.7 million for means, after 3.3, 7.9 and
18.5 before `d7c4a1c`. Counting a cell takes about 7.5 instructions per AVX2 vector, and a posting 6.

Version 0.3.0 was faster because it counted only where rows matched. A scan that may not do that is left
with an estimated 25% of overhead for planning, prefetching and loops. Python takes 0.07 ms per release to plan
with warm caches, and 0.3 ms for everything outside the kernel's loops with cold ones. Caching compiled
conditions, and a native keystream for the sampler, would each gain under 5%, and were not built.

## Result

The figures are ms per release at one site, on a quiet 32-core AMD EPYC with AVX2 and cold caches, from
`python -m benchmarks scan --rows 20000000 --releases 500`. The waits time `evaluate_batch` on up to four
threads, and include the scan's deadline in 0.4.0. Version 0.5.0 alternated three times with each older one.
By the medians of those pairs, its CPU time is 1.83 times that of 0.3.0 and 0.84 times that of 0.4.0, and
the timing protection adds 0.8 ms to the scan at p50.

| 20 million rows | 0.3.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Wait for the scan, p50 | 1.2 to 1.4 | 7.2 to 7.3 | 1.9 to 2.7 |
| The same, p99 | 7.9 to 9.3 | 32 | 13 to 22 |
| Wait for a baseline table | 6 to 8 | 20 | 11 to 21 |
| Wait for 2,000 codes | 2.6 to 2.7 | 33 | 11 to 16 |
| Wait for 20,000 cells | 6.5 to 6.9 | 27 | 10 to 16 |
| CPU, mix | 1.9 to 2.3 | 3.7 to 4.0 | 3.3 to 3.9 |
| CPU, count | 1.1 to 1.3 | 1.6 to 1.7 | 1.6 to 1.9 |
| CPU, means | 2.7 to 3.2 | 6.4 to 6.7 | 4.9 to 6.0 |
| CPU, baseline table | 21 to 27 | 36 to 37 | 32 to 37 |
| CPU, 2,000 codes | 5.1 to 6.6 | 8.2 to 10.3 | 17 to 22 |
| CPU, 20,000 cells | 11 | 43 to 48 | 19 to 24 |
| CPU, light shapes in batches of 16 | 1.2 to 1.4 | 2.0 to 2.1 | 2.0 to 2.5 |
