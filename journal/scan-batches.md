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

Each thread parses the program, searches the vocabulary and clears its own tallies. Threads still halve the wait for a heavy
release on an idle machine (18.7 to 10.2 ms), so only a busy replica does without them. The rule reads the rate of releases,
and is continuous. The machine's load would be a better signal, but it depends on other scans' durations. A busy site with
idle cores now waits longer for a heavy scan, by up to that factor of two or three.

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
