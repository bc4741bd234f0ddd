# The speed of event scans

**Problem.** The first kernels ([event-kernel.md](event-kernel.md)) took 2.8 times less CPU time than DuckDB's best
SQL, and the target is 20. The delay is proportional to the most that one patient can add, which was 9.8 ms for the
median library definition and 281 ms at p99.

All figures come from a shared AMD EPYC (Zen 3, AVX2) at a load average of 20 to 150 on 32 virtual cores. One run varies
by up to a factor of 1.7 with that load, so only ratios within a run are comparable.

## Roofline

One core read 13 to 20 GB/s, and ran 8 to 13 scalar instructions per ns.

| Step | Limit | Measured, per event |
|---|---|---|
| Reading a date and its share of a segment, about 2.4 bytes | 0.12 to 0.18 ns | |
| A filter and a reduction per patient: about 45 instructions per segment of 3 to 6 events | 0.6 to 1.5 ns | 0.8 to 1.9 ns |
| A radix sort in three passes: about 35 instructions | 2.7 to 4.4 ns | 4.6 to 6 ns |
| Planning and binding in Python, with cold caches | | 1.1 to 2.3 ms per request |

So scans are bound by instructions, 5 to 60 times below memory bandwidth. At a million patients, Python is about a
quarter of the geometric mean, and sorts are half of each query with a window on any event.

## Steps

The geometric mean is over 22 queries on 504 million events.

| Step | Against DuckDB | Note |
|---|---|---|
| First kernels | 2.8 | Same run; four threads |
| 32-bit vectors, tiles of 1,024 in the L1 cache, vector unpacking, merges, reused memory | 8.2 | Against the first run's DuckDB times |
| Segments, and scans restricted to their support | 11.8 | The same, at twice the load |
| Segments selected with vector instructions | 13.7 | Same run |

Each change's own gain is the slowdown when it alone is switched off, in alternating runs.

| Switched off | Geometric mean | Worst query |
|---|---|---|
| AVX2 | 1.91 | 5.0 |
| Reuse of the arena, whose pages are touched in advance | 1.42 | 4.8 |
| The support: an inner scan skips the patients without an event in the outer scan | 1.40 | 4.9 |
| 32-bit vectors | 1.37 | 2.2 |
| Merges, leaving a joint sort of limits and events | 1.27 | 3.5 |
| Reductions and broadcasts per segment | 1.26 | 1.8 |
| Joining adjacent runs, and a path for 16-bit columns | 1.04 | 1.18 |
| Storing after four loads in the radix sort | 1.01 | 1.09 |

| Change for library definitions | Gain |
|---|---|
| A stored bit for "starts within an observation period" | The median bound fell from 1.37 to 0.23 ms, for 0.125 bytes per event. |
| An index of `source_code`, as segments that point into the table | 40 of 553 definitions no longer read a whole table. Definition 875 went from 227 to 9.7 ms, with the other changes. |
| Linear sums in rectangles whose limits ascend, and a running maximum for "the first era that contains a date" | The wavelet matrix serves 3 definitions instead of 43, and the quadratic kernel none instead of 19. |
| Segments | 5.72 to 4.97 bytes per event, before the bit. If no patient repeats a code, they add 0.5 bytes instead. |

Both targets are missed. With 25 queries and new code sets, the mean is 14.0 to 16.2. Against Circe's SQL, it is 38.7 for
persons and 27.7 with ends, on 130 million events. On another sample and half the patients, the first kernels had 14.3 and 12.2.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Ranks | Merges, whose time is linear in the counts | Vector binary searches: one patient with many events would add steps to 31 neighbours in each group. |
| Sort | Radix | Merging the runs: a patient's one new code would add a level for all other patients, which the request cannot bound. Neither was built. |
| Width | One per program, and a fused range test for wide columns | One per vector needs conversions and mixed kernels. |
| Support | The patients with an event in a scan | The patients that pass a filter would be fewer, but then work depends on a condition. |
| Stages and memory | Assigned in C, from the kernels' signatures | In Python, a wrong register would be possible, and each request would take longer. |
| 66 criteria | A union of filters of one scan adds weights; distinct counts with one limit per date use two wavelet sums; the limit is 2.5 s | With the quadratic kernel, the test's request needed 19 s. Seven criteria that still need that kernel reach the limit. |

## What failed, and wrong guesses

- The first estimate was 3 times too fast. GCC turned a fill of 16 elements into `rep stos`, and **a clamped index into a
  branch on the value**. The counted test builds with `-O1` and cannot see that. Element kernels now use vector types, and
  scalar ones `cmov`.
- Selecting segments into an array of structures took 4 to 6 ns each, more than all kernels. Separate arrays halved it.
- Four interleaved streams in the segments' reductions gained nothing (0.98 with the joined runs). They are bound by
  instructions, not by store forwarding.
- Four radix passes of 7 bits were 5% slower overall than three, and three digits of 10 bits gained nothing.
- The best rank among a value's events included events with a null end, which no range contains. A test with 1,100 events
  of one patient found it, in one of four schemas.
- A model that reviewed the kernels broke the first bound in five ways. The arena omitted a patient's segments, and grew
  (1,030 pairs). An arena returned to the pool before the delay, so another request saw the kernels' end (1 pair). One
  more block or batch, the dictionary's cache misses, and the portable kernels were undercounted (2,100 to 32,000 pairs).

## A second series of changes

On a busy Xeon with AVX-512, seed 0 had 14.0 before these changes and 15.5 after them. Untuned seeds then had 17.7 and 24.9, and
have no figure from before, so the seed matters more than the changes did. Against Circe, a new seed had 47.8 and 29.9.

With each query weighted equally, Python took about a quarter of the time, selection 16% and sorts 12%, and no other kernel
over 6%. The gains are from alternating both builds in one process.

| Change | Gain |
|---|---|
| Planes in bytes, and offsets in the selection's pass, together | 1.06 |
| Sort digits of 8, 10 and 10 bits | 1.03; about 1.1 for a query that sorts. 8, 11 and 11 bits, or a constant 10, gained as much. |
| The tables' views once per store, lazy category ranks, no `functools.cache` per request | Binding fell from about 0.42 to 0.33 ms. Planning did not change measurably. |
| A shifted date follows its sorted start | Not measured alone |

I expected planning to be the largest part, and to have a hot spot. It has 320 functions, and none above 4%. The costliest patient's
time stayed within 0.97 to 1.02 of the former kernels'. Estimated and not built: fusing a window's four kernels (4%), one merge
for `exists` (2%), a sorting network per patient (6%), and copying runs into the order of blocks (4%, for five times the memory).

Definition 741 had 37 first eras of 30 days or more, and Circe 38. With its rows in another order, Circe had 76. For 37 of those
persons the store agreed, and another order of same-day events reproduced Circe's eras for the other 39.

## What is left

- A large scan evicts the next request's code and data: 0.18 ms, against that request's bound of 0.1 ms that follows at once. After 50 ms, the difference is 0.8 µs.
- `RestrictVisit` sorts limits and events together for each criterion. Keys of 64 bits would allow a merge.
- `exists` in a window needs one merge and a gather, not two merges. Sets of a few codes could merge their runs.
- A set of thousands of rare codes costs 30 ns per code and block, and 0.7 µs per code in the dictionary.
