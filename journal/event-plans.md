# Shorter delays for the costliest cohorts

**Problem.** The median of 40 sites waits 312 d, and no mechanism gains more than a factor of 1.9 ([event-timing.md](event-timing.md)).
For the PhenotypeLibrary's median definition that is 0.12 s, which meets the target of 0.7 s. But a p99 of 3 s needs d below 8.8 ms
for all but 5 of the 553 definitions, and 45 were above it.

The figures use the schema and vocabulary of `benchmarks event_release`, and 131,072 patients with 50 million events. Every count equalled
Circe's, before and after. The machine was a virtual AMD EPYC (Zen 5) at a load of 15 to 60 on 32 cores, where the same kernel's time
varied by a factor of 2.3 within a minute. So builds alternated within one process.

| | d: p50; p90; p99; maximum, ms | Mean | Above 8.8 ms | Delay at 40 sites: p50; p90; p99, s |
|---|---|---|---|---|
| Before | 0.39; 8.2; 31; 147 | 2.88 | 45 | 0.13; 2.5; 9.6 |
| New plans | 0.39; 6.7; 13; 50 | 2.14 | 36 | |
| And the bound for source codes | 0.39; 5.1; 13; 50 | 1.97 | 17 | 0.13; 1.6; 4.5 |

120 definitions gained over 5%. At first 7 lost 5 to 28%, where a merged scan was no longer shared, and
[grouped windows could cost 16 times more](bugs/bug-grouped-windows-refused.md). Now a request that can merge scans is planned with and
without that, and takes the plan with less work. No definition then loses over 1.1%. With a similar vocabulary, that correction left the
percentiles within 1%, raised the mean by 0.7%, and moved one more definition above 8.8 ms.

## Plans

A step that is not planned needs no new weight, so these cannot weaken the delay. Each row names a definition that it dominates.

| Change | Definition: d in ms |
|---|---|
| Limits are merged with the events, with keys of up to two words, instead of sorted together with them. Ascending limits share one order of the outer events. | 1227, with `RestrictVisit`: 147 to 22 |
| A union whose repeats cannot change an output scans each table once, for the merged sets. | 1091, with 11 overlapping sets: 48 to 15 |
| Tests for no event with equal bounds in a conjunction, or for any in a disjunction, share one window if one scan serves them. | |
| An overlap within the period is a running maximum of the ends. The inner event's own period limits its end. | 757: 31 to 8.4 |
| One limit needs only the patient's extreme. With only the lower limit in order, the first event from it decides. | 253: 11 to 7.9 |

- **A bug of the first version,** which the tests with words of 14 bits found: a running maximum replaces null limits only within
  the last word, and a date can now span two.
- The loader refuses an end before its start, which would save the overlap one merge. `UNTIL` can produce one, so the plan does not assume it.

## Source codes

Each event of a scan by `source_code` counted as a run of its own, at 45 units. It can be a segment of its own, with a cache miss per
column, but a set has only one run per code. `event_scan scattered` measures that patient with cold caches, and first found
[a missing prefetch](bugs/bug-scattered-patient-exceeds-delay.md). Without the 45 units, the patient added up to 0.92 d on a busy machine,
so such a segment now counts 6 more.

## The sort

Its weight is 11 or 13 units, and a warm call takes 2 to 4 ns per element. **Wrong guess:** that this was margin. Two cases need it.

| ns per element, in 28 bits | Random keys | Buckets of equal length, a power of two | A window's worst patient, cold, in ms |
|---|---|---|---|
| Before | 2.1 | 9 to 17 | 0.98 |
| Cache lines permuted within each page | 3.9 | 4 to 6 | 1.39, for 1.18 before in that run |
| A prefetch per store | 3.7 | 13 | 0.82, in that run |
| **The output touched in order before each pass** | 2.3 | 10 to 13 | **0.62** |

The permutation removes the conflicts of cache sets, and halves the worst case of a warm call. But each cold line then costs more, and a
patient with random dates took 20 to 45% longer, cold or warm. With other patients' events in the buckets, no store that I built showed the
conflicts at all. So it was dropped. Touching the output gains 0 to 15% in the slowest real scans. It leaves the conflicts, so **the weights stay.**

## What stands in the way

3.1% of releases still wait over 2.8 s for the delay, against 6.8% before. Sorts are the largest part in nearly all of the 17 definitions,
and no one rewrite helps more than a few of them. Each of these is estimated and not built.

| Definitions | Cause | Remedy |
|---|---|---|
| 1071 | A union of 11 filters of the periods, of which a patient can have 65,535 | A filter by one date leaves one period. |
| 1009 | Three `count_distinct` in rectangles | Share their sorts by value. |
| 1229, 209, 261, 731 | A part of a union is sorted for its own window, and again in the union. | Apply the union's filter to each part. |
| 213, 693, 211 | Each `first` of a window sorts its own masked events. | One order, and the next present event |

The slowest real scans are four definitions whose outer events are all 4.9 million visits, at 30 to 60 ns each. The median scan takes 1 ms,
and its planning as long.
