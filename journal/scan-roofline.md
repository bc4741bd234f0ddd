# What bounds the scan

## Problem

The kernel of 0.1.0 (`scan.md`) took four times its computed bound, and a burst of one heavy release
on 40 sites took three times what one core's time predicted. The aims were 0.8 ms for the traffic
mix, and half the time for each heavy shape. **Both are missed**: the mix fell by 23%, and a busy
host's cost per light release by 13 to 31%. The store's format did not change.

"Quiet" is a 32-core Zen 3 machine with AVX2. "Busy" is a shared Zen 5 host with the AVX2 kernel
forced. On both, the variants run in random order on each request, with cold caches, and their
values are compared. Identical builds differ by 1% on the mix and up to 8% on a heavy shape.

## Result

Quiet, CPU ms per release on 11 million rows: the mean of three new seeds of 500 releases.

| Shape | 0.1.0 | Now |
|---|---|---|
| count | 0.81 | 0.66 |
| breakdown | 1.10 | 0.92 |
| histogram | 2.38 | 1.40 |
| means | 2.06 | 1.46 |
| attrition | 2.3 | 2.2 |
| baseline table | 12.1 | 9.2 |
| 2,000 codes | 4.2 | 3.1 |
| 20,000 cells | 7.8 | 7.1 |
| **mix** (range) | **1.52** (1.47 to 1.55) | **1.17** (1.14 to 1.19) |

Part of each gain is the schema check, which a site no longer repeats. In one run of
`--dataset claims` the mix went from 2.50 to 1.89 ms, a variance from 3.0 to 1.3, 2,000 codes from
14.0 to 7.9, and 20,000 cells from 22.8 to 20.6.

Quiet, `benchmarks/scan_burst.py` with 39 distinct stores of 4, 11 and 18 million rows, three
alternating runs of 50 heavy and 320 light releases. Neither version checks the schema here.

| | 0.1.0 | Now |
|---|---|---|
| Light shapes without pause: CPU ms per site | 1.80 to 1.89 | 1.53 to 1.66 |
| The same, releases a second | 286 to 320 | 340 to 372 |
| In batches of 16: CPU ms per site | 1.74 to 1.89 | 1.25 to 1.28 |
| The same, releases a second | 290 to 321 | 426 to 476 |
| Burst, one thread: p80, ms | 32.7 to 36.1 | 31.6 to 33.6 |
| Burst, up to four threads: p80, ms | 26.9 to 29.5 | 27.5 to 27.8 |
| The same, p99 | 51.5 to 54.4 | 48.8 to 50.8 |
| The same, mean for a baseline table (CPU per site) | 29 to 31 (20 to 22) | 27 (19) |

So the burst's p80 has not measurably improved.

## The machine

A loop that reads 128 MB per thread, and the same loop within the L1 cache. Quiet, GB/s per thread:

| Threads | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Memory | 17 to 24 | 13 | 10 | 6 | 3.7 (118 in all) |
| L1 cache | 129 | 90 | 100 | 84 | 71 |

The first roofline assumed 25 GB/s a core, 160 GB/s in all, and 32 whole cores. The L1 figures show
that two virtual CPUs share a core. The mix's 270 MB a release allow about 430 releases a second
without batches, if nothing else uses memory.

## Why a burst is slow

- **The benchmark.** `multiprocessing.Barrier` wakes its processes one by one, and the last started
  18 ms after the first. With a common start time the old kernel's p80 is 28 ms, where the barrier
  gave 37 on the same stores and 41 to 44 in the first measurement.
- **Shared cores and memory.** A baseline table costs a site 9 ms alone, 15 ms in a burst and 19 ms
  on several threads. 39 sites of 19 ms on 32 virtual CPUs are 23 ms. Their 2 GB would take 17 ms
  at the full bandwidth.
- **More sites than CPUs.** The last site starts 5 ms late. Without threads the largest sets the end.
- **Not page faults**: there are 7 to 14 per site and scan.

## Where the time goes now

Quiet, from a build with timers, in ms. A line is 64 bytes; a stream delivers one in 2.8 to 3.7 ns.

| Part | Count | Baseline table | Unit cost | Its floor |
|---|---|---|---|---|
| Postings | 0.19 | 3.4 | 0.55 to 0.6 ns each | 0.42 ns in the L1 cache |
| Code bitmaps | 0.06 | 0.7 | 4.2 ns a line | memory |
| Planes of filters, or compacted | 0.14 | 1.7 | 4.4 to 4.8 ns a line | memory |
| The sort column | 0.09 | 0.7 | | |
| Counting cells | | 1.2 | | |
| Masking and counting bitmaps | 0.05 | 1.2 | 2.4 and 1.5 ns a line | |
| Python: planning, `stat`, the rest | 0.04, 0.03, 0.02 | not timed | | |

Postings and memory reads are 60 to 70% of the kernel, and within 1.3 to 1.7 times their floors.
Halving the time needs fewer postings and bytes, so another layout; see the last section.
[scan-layouts.md](scan-layouts.md) later built four, without success, and changed the kernel again.

## Each change alone

Busy, ms.

| Change | Before | After |
|---|---|---|
| `f094dc8`: bitmaps list their lines, axes are compared once per chunk, planes are compacted (mix) | 1.81 | 1.50 |
| Of that: three axes, all rows, where nothing is compacted | 5.2 | 3.3 |
| Of that: three axes, a rare code, compacted | 4.0 | 1.8 |
| Of that: a variance from the counts of pairs of planes, all rows | 38.8 | 2.5 |
| Of that, a loss: one axis, all rows (`insurance`; `last_visit`) | 0.53; 1.06 | 0.65; 1.50 |
| `41b8218`: compacting bytes with shuffles, in place of PEXT (mix; a mean for a rare code) | 1.50; 1.31 | 1.50; 1.05 |
| `0bca527`: a planner per store, and one `stat` in place of two (count) | 0.72 | 0.64 |
| The same commit: one pass for 16 releases (quiet, 39 sites without pause) | 1.59 | 1.25 |
| `f0a615a`: fewer instructions in comparisons and prefetches (mix) | 1.14 | 1.14 |
| `3bd8a12`: cheaper tallies, chosen more often (20,000 cells) | 5.3 | 5.0 |

The loss is a histogram of nearly every row, whose counts used to be taken while comparing. It was
accepted to keep one method for any number of axes.

One pass for a batch had been rejected at a gain of 3%. That was four releases on an idle machine.
Sixteen share far more of their planes, and a busy host pays five times as much for a byte.

## Trade-offs

**PEXT or byte shuffles.** PEXT leaves no gaps, at four to five instructions per word and plane.
Shuffles keep each byte that has a row (22% of them for a cohort of 3%), at about 12 instructions per
line and plane. They tie on the mix. Shuffles won because the same primitive also serves decoding,
and because PEXT is microcoded before Zen 3, which needed a fourth kernel. `f094dc8` has PEXT.

**Overlapping postings with memory reads.** `7444d02` prefetched the next block's planes from the
loop that applies postings. Quiet, the mix went from 1.17 to 1.14 ms, but with 39 sites the cost was
1.61 ms against 1.59: there the other thread of the core already fills the stalls. It was removed.

## Failures and wrong guesses

- Probing the cohort with postings, in place of setting bits, costs the same 0.42 ns (quiet), as do
  gathers. A list of several codes would also have to discard repeated rows.
- Non-temporal prefetches were expected to keep the interpreter's data in the L3 cache. Random reads
  of a 4 MB array after 20 scans took 258 µs either way, and the scans were no faster.
- Prefetching into the L2 cache, or half as far ahead, changed nothing. No software prefetch at all
  doubled the time of a filter.
- Issuing a block's posting prefetches together, to overlap their page walks, was 6% slower than
  issuing each before the postings of its range.
- For 2,000 codes, prefetching the whole next block was no faster, and 70% slower on `claims`.
- A `memoryview` in place of the NumPy output, and `os.stat` in place of `Path.stat`, saved about
  0.01 ms each, and were not kept.

## Layouts that were only computed

| Idea | Expected gain | Cost |
|---|---|---|
| Planes interleaved per 64 rows, so that sparse cohorts skip more | Under 28% of the planes' bytes | A new format |
| Range indexes for the two skewed columns | 0.03 ms of the mix | 2.3 bytes a row, of 1.9 spare |
| Rows of all scalar columns, gathered for sparse cohorts | About half of the aggregations' bytes | 8 bytes a row |
| Ending a comparison at the high planes | A quarter of a filter's planes | Nulls tie until the last plane |

## Checks

The property tests passed 500 examples on every kernel, and `make sanitize` passes. The tests reach
every line of the AVX2 kernel. All three kernels built by Clang returned GCC's values for 200
releases. The AArch64 kernel was compiled, and not run.
