# Work that is linear in the rows

## Problem

[The review of 0.4.0](timing-review.md) left two findings. Each build of a store spent about rho 7.5e-5
on noisy counts, which no ledger recorded and which added up over publishes and replicas. And a missed
deadline showed one patient's postings, multiplied by up to 512 `has_code` calls. The deadline also cost
about twice the scan's own time, and held a thread.

## The layout's privacy cost

Only the last option was built. The figures of the others are computed, unless a commit is named.

| Option | For | Against |
|---|---|---|
| Charge each build | Exact accounting | The charged amount is no longer the sum of the releases, an exhausted budget blocks a migration, and padding that must fit has no pure-epsilon mechanism. |
| No row order at all | Simplest | Twice the CPU time (`596f422` against `490caae`). The padded row count and the bitmaps still need a rule. |
| Keyed thresholds, at steps of 65,536 rows | The same rows give the same layout, and one row changes it with probability about 1e-4 | Counts that fluctuate cross a threshold again and again, so it still adds up. The steward's build has no site key. |
| Inherit the previous snapshot's layout while it fits | A bounded number of draws | It is still an uncharged cost, and 40 codes columns make it about epsilon 0.2. |
| **Linear work: the schema defines the order, and every rounding is random** | No statistic is computed, so there is nothing to charge | Exact counts reach the expected time, at nanoseconds per row |

Postings are linear in the rows in any case, so the last option makes the whole scan depend on one
argument. Its core is the window: see `Zone` in `native/program.h`. With fixed chunks, one row that
sorts first could change the zone of every later chunk. With a random offset, it adds exactly one
window. Partitions and their 8% of padding are gone, and the store has the same size, 32.3 bytes a row.

The same rule removed three other thresholds. The number of threads is rounded at random. A code gets a
bitmap per block, at a random count. The output is zeroed before the scan, since a row alone in its page
would have added a page fault.

**What was lost.** A noisy count bounded what any number of requests could learn about a partition's
size. Now the bound is a rate, as it always was for postings.

## One patient's codes

Patterns are nested or disjoint, so the planner groups those that the same calls name, and the kernel
reads each group once. The limit of 512 overlapping calls became unnecessary. Kernel time that one
patient adds, in µs, for a prefix that matches only that patient's codes:

| Codes | 200 | 2,000 | 20,000 | 100,000 |
|---|---|---|---|---|
| 0.4.0, 512 calls | 250 to 280 | 700 to 900 | | |
| Now, 1 call, 3,000 pairs | 0.54 | 4.9 | 49 | 278 |
| Now, 512 calls, 300 pairs | −15 [−128, 105] | −24 [−100, 59] | 51 [−11, 144] | 236 [190, 300] |

A posting normally takes 0.5 ns. One row's postings take 2.5 to 2.8, since each waits for the previous
store to the same word.

**The first limit, 100,000 codes a row, was wrong.** It was chosen because an OMOP person with ancestors
can have 57,000. A second review, also by a model, detected such a row on loopback in 200 to 2,000 pairs,
and showed that cache misses make a code cost up to 187 ns. The default is now 2,000, and a long code
counts once per 32 bytes. A schema may declare more, and the OMOP example does, so P9 does not hold for
its largest rows.

No design was found that makes such a row free. Postings for every prefix would cost one posting per
pattern, but would take about 75 bytes a row. A second index for large rows makes every request pay for
a second look-up. Padding needs a private count again. A delay that hides 0.3 ms from 20,000 pairs is
tens of milliseconds long.

## One patient's own code shifts all ids

These leaks were in 0.4.0's kernel too, behind its deadline. The instruction counts were equal in
the first two, which is why the counted-work test missed them. It now counts cache lines as well.

| Leak | Before | Fix | After |
|---|---|---|---|
| Both ends of a range fall in one line of each block's directory, or in two. 38 patterns, 11 million rows, cold. | 27 to 37 µs, against 16 for a control | Read a pair of lines, divided at a random offset | 11 to 13 µs, against 18 |
| A code's two keys share their path in the binary search, or do not. 780 patterns, 200,000 codes, cold. Found by the review. | 275 µs [245, 306] | Shift the search tree at random | −3 µs [−16, 9] |
| A row's 2,000 own codes add 16 lines to each block's directory. 31 prefixes, 11 million rows, cold. Found by the review. | 66 µs [54, 84] | Prefetch a stripe's lines first, so that the misses overlap | 15 µs [7, 25]; it still grows with the site |

The shift was first derived from the window offset. That is constant in a scan without zones, so the review
got the leak back by adding work to the request. The shift now has its own random bits.

Secret padding per build was rejected for these. A request can measure the alignment before and after a
code, and the difference does not depend on the padding.

## The deadline

It is gone, and so is the sampler's. The review noted that a mean of 0.15 µs per row is really a step of
0.83 ms in one scan of 4,096, and that a row count of exactly 4,096 k never takes that step. So a scan
with a work above 16,384 ends with an exponential delay of about three steps. No request of the reference
traffic has that much work by itself.

## Probes of codes

A row adds the time to read its own codes. These are differences in the kernel's CPU time between
neighbouring stores. They are measurements of chosen requests, not upper bounds.

| The patient's codes | One prefix for all | The costliest request that was found |
|---|---|---|
| 9, a typical number | 0.03 µs | 0.1 µs |
| 200 | 0.5 µs | 3 µs |
| 2,000, the default limit | 5 µs | 11 µs for a count; 61 µs for 2,000 `has_code` calls |

`tests/store/test_counted_work.py` counts the kernel's basic blocks on neighbouring stores. It allows 4
more for each code of the patient that the request matches. Otherwise it requires the same sequence, unless
the request matches a code of a row that the patient moves into the next block.
It also sums them over all 4,096 offsets, which must differ by less than two chunks' work.

The table has median differences of the vote without the delay for codes, with 99.99% intervals. They come from a shared 32-core AMD
EPYC with a load average of about 30 to 50, and its files in memory. A quiet machine resolves smaller
differences.

| Probes | Pairs each | Difference |
|---|---|---|
| 13 with heavy requests on one store | 200 | Every interval contains 0, and lies within ±5.9 ms |
| 7 with a heavy request on neighbouring stores | 200 | Every interval contains 0, and lies within ±7.9 ms |
| `shifted_ids`: a count on neighbouring stores | 20,000 | 12 µs [−106, 115] |
| `shared_pass`: light requests that match the patient | 20,000 | 26 µs [−53, 99] |
| `sampler`: larger against smaller noise | 20,000 | 1 µs [−17, 19] |
| `own_codes` and `own_prefixes`: a patient at the limits of codes | 20,000 | 15 µs [−15, 46] and −1 µs [−26, 22] |
| `directory`: that patient among 11 million rows | 20,000 | 15 µs [−6, 37] |
| `directory` with `--light-pairs 60000` | 60,000 | **17 µs [4, 29]**; −5 µs [−21, 10] without the patient |

With a gamma-distributed delay of the same protection, three probes ran once each on that machine, at a load average of 20 to 140 and with files on
disk. Each has twice the pairs that found a difference without it. The first two are `own_codes` with a larger
patient. The 26 probes without events also ran with their default pairs at a similar load, and none found a difference.

| Patient | Pairs | Difference of the vote | Request p50; p99 |
|---|---|---|---|
| 100,000 own codes, loaded without a limit | 400 | −1 ms [−21, 16] | 118; 276 ms |
| The same on version 0.5.0, which has no delay | 400 | **297 µs [42, 515]** | 17; 44 ms |
| 57,000 codes, with `max_row_codes = 100000` | 16,000 | 0.3 ms [−2.7, 2.8] | 122; 293 ms |
| `directory`, at the default limits | 120,000 | 45 µs [−63, 141] | Not recorded |
