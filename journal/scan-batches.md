# The scan of a batch

## Problem

At 400 releases a second, a site of 11 million rows and three replicas spent 47% of its CPU time in the scan kernel:
1.95 ms per release. A batch already shared one pass, but its light releases cost only a third less than alone.

The figures are CPU ms per release on a busy Zen 5, with cold caches. The variants ran in one process, in random order on
each batch, and their values were compared. Equal variants differ by about 2%, and runs by up to 50%.

## The limit

Per block of 65,536 rows, a release of the mix reads 2,540 postings and 2.7 code bitmaps. A batch of 20 light releases also reads
most of the 85 planes once. That is about 6 MB per release, or 0.3 ms at the 20 GB/s of one thread, and 0.2 ms for the
postings. Without any software prefetch, a batch was only 3% slower, so it is bound by instructions as much as by memory.

## Each change alone

| Change | Case | Before | After |
|---|---|---|---|
| Prefetch 128 chunks ahead, and not the whole next block | 20 light releases, AVX2 | 1.41 | 1.30 |
| | The same, AVX-512 | 1.47 | 1.40 |
| | A baseline table, AVX2 | 21.1 | 19.0 |
| | A count | 1.35 | 1.37 |
| Count the last factor inline; with AVX-512 its mask stays in registers | 20 light releases, AVX2 | 1.29 | 1.25 |
| | The same, AVX-512 | 1.39 | 1.33 |
| Calls share the register of a group of patterns, without copies | 50 light releases, AVX2; AVX-512 | 0.87; 0.92 | 0.84; 0.88 |
| One thread, and not up to four | 13 light releases | 1.61 | 1.28 |
| | A baseline table | 23.0 | 17.3 |
| | 2,000 codes | 19.8 | 13.9 |

One block of a batch reads about 800 KB. The old queue prefetched that much into the L1 cache, a block too early.

Each thread parses the program, searches the vocabulary and clears its own tallies: 0.4 ms for a baseline table, and 1.3 ms
for 2,000 codes. That explains a fifth and two thirds of their differences. The rest is probably contention between the threads,
which a saturated machine has anyway. Threads still halve the wait for a heavy release on an idle machine (18.7 to 10.2 ms),
so only a busy replica does without them. The rule reads the rate of releases, and is continuous. Its constant was reasoned,
not tuned. The machine's load would be a better signal, but it depends on other scans' durations.

## Result

One site of 11 million rows and three replicas, restarted before each run, on a quiet 32-core machine with AVX2. The versions
alternated, and differed only in these changes. Every value was checked.

```sh
python -m benchmarks network --sites 1 --rows 11000000:11000000 --directory DIR --round-trips-ms 80 \
    --phases steady --steady-rates 500 --steady-seconds 5 --warmup-requests 100 --sample-releases 0
```

| 500 releases a second | Before | After |
|---|---|---|
| The site's CPU time per release, ms | 3.81, 3.65, 3.86 | 3.50, 3.49, 3.46 |
| p50, ms | 259, 258, 269 | 267, 265, 277 |
| p99, ms | 319, 315, 358 | 345, 337, 434 |

**The aim of 2.5 ms was missed**: the gain is 8%. It costs latency where a busy site has idle cores, as here. An earlier
comparison of two sites lost half of its runs to a timeout that was too short for the checks. It gave 4.20 and 4.25 against 3.79 ms
per site, and no gain at 14 a second: 14.2 and 15.4 against 15.9. Confined to 4 cores of a busy machine, at 300 a second,
the site took 4.73, 4.43 and 4.99 against 4.46, 4.29 and 4.46 ms.

## What failed

| Option | Result |
|---|---|
| Prefetch a plane once per block, however many releases read it | 0 to 2% |
| A window of 48 or 512 chunks | 0 to 5% slower |
| Prefetch into the L2 cache | 4 to 10% slower |
| Prefetch every second line | 20% slower |
| Also prefetch while comparing axes and clamping | Within 2% |
| Clear only the live chunks of a lookup, without `memset` | 1% |
| A cache of the bitmaps of popular `has_code` calls | Computed: 32 entries, or 44 MB, would save 15% of the codes' work, and 32 prefixes 20%. Not built. |
| Count a single axis while comparing it, in registers (AVX-512) | 2 to 3% of light releases; a second method was not worth that |
| Fill the prefetch queue with vector stores | Within 1% |
| A long timeslice for light scans, or a short one for the event loop | In a model of 7 sites on 4 cores, the loop's mean wait fell from 0.92 to 0.74 or 0.72 ms. Not built. |

**Wrong guess:** that a batch is bound by memory, and so gains from its size. A batch of 50 cost as much per release as one of 12, within the spread of runs.

## The delay for codes

It stays, since the work that it hides did not shrink. These are differences in the kernel's time between a request that matches a
patient with 2,000 codes and its twin that does not, in µs, on a busy machine. Each figure is the median of one run of at least 1,000 pairs.

| Request | Before | After |
|---|---|---|
| One prefix, 11 million rows | 5.2 | 4.3 |
| 33 prefixes, 11 million rows | 4.7 | 5.1 |
| A list of 1,800 codes | 3 to 9 | 12 to 13 |
| 2,000 `has_code` calls | 49 to 210 | 68 to 133 |
| The same without the patient | 95 to 159 | 63 to 79 |

The twins of the last request differ by more than the assumed 62 µs even without the patient, so these runs neither confirm nor
refute that bound. A loop without a branch for a lookup's last postings gave 60 to 124 µs, and 17 to 32 without the patient. So it removed
nothing measurable. The shifts of the directory also grow with the site, to 40 µs at 55 million rows, and only the present bound covers them.

## What stands in the way

- **The kernel's instructions.** With every plane read from the L1 cache, a batch was only 15 to 29% faster. Postings are a quarter
  of the kernel, and no loop may skip the rows that a cohort excludes.
- **Python with a flat profile,** about half of a site's time under load. Of the samples that held the GIL at 400 a second, applying
  entries had 22%, the scan's threads 15%, checkpoints 12% and validation 10%. No function of the site itself had over 3.3%.
- **The delay, at low rates.** At the median, a prepare's vote is proposed 3.7 ms after its validation starts, plus the delay: validation 0.5 ms,
  the hand-off to the thread 0.6, planning 0.3, the scan 1.3, noise 0.3 and the return 0.4. The replicated write adds 2.3 ms. The delay adds 19 ms at 40 sites.
