# Semi-joins in event plans

**Problem.** A window already read only the patients who have an outer event. But the outer events were read for everybody. A
cohort such as "a visit during which pancreatitis was diagnosed" sorted every visit, although few patients have that diagnosis.
Ten of the PhenotypeLibrary's 553 definitions took 53% of the scan time at 131,072 patients, and their share grows with the site.

The store has 131,072 generated patients with 68 million events in the whole OMOP schema. Times are CPU ms of one thread for
`exists(cohort)`, on an AMD EPYC at a load of 40 to 65 on 32 cores. Each is the median of 5 runs, with the plans in random order in
one process. The design used the 275 definitions whose id is 1 modulo 4, and the other 278 were held out. The one later rule, for
filters without a window, came from constructed requests.

## Design

1. `semi_joins.py` derives clauses from the form: "the patient has a code of one of these sets". A count that excludes 0, or a test
   of an aggregate that excludes null, has its events' clauses. `AND` has those of all terms, and `OR` and `union` unite one of each.
2. A filter selects its own events' segments, then those of each clause for the patients that remain, and then its own again. Only
   that last scan has vectors. So the order of the clauses hardly matters, and the planner needs no frequency.
3. A scan whose patients are all in an earlier scan of the same codes has that one as its `source`. It filters the source's segments,
   and reads no run and no index. So a semi-join only touches segments that the former plan sorted.
4. The limits are checked without semi-joins, on the vectors of 0.8.0, whose costs can only have fallen. The plan with semi-joins is
   used if it is within the limits too, and has at most 1.25 times the work. It has more where filters no longer share a sort.

The work depends on which codes a patient has, as before, and on no other value. A scan with a source counts in d like any other,
without its runs and its search, and with the 6 units of a scattered segment.

## Options

These are all 553 definitions, in one run. Equal programs differed by up to 1.5 times below 1 ms.

| Plan | Scan: p50; p99; sum | d: p99; sum | Worst d over 0.8.0's |
|---|---|---|---|
| 0.8.0 | 0.41; 98; 2,168 | 15.4; 1,326 | |
| A prototype: one criterion, and only for tables named as visits or measurements | 0.42; 32; 1,505 | 15.4; 1,326 | 1.16 |
| Sources alone | 0.40; 94; 2,153 | 15.3; 1,311 | 1.00 |
| Semi-joins alone, which read an index again | 0.42; 28; 1,470 | 19.8; 1,413 | 1.57 |
| Both, also for filters of `first` or `last`, without the limit of 1.25 | 0.41; 29; 1,439 | 16.4; 1,360 | 1.51 |
| **Both** | 0.41; 29; 1,450 | 16.4; 1,328 | 1.17 |

On this library the prototype has most of the gain. It needs OMOP's table names, and left definitions 207 and 271 at 24 and 48 ms,
which now take 7 and 13. Sources gain no scan time that could be measured. They are what keeps d, and so the padding, level.

## Result

The padding is its mean of 181 d, which is computed. 20 million patients are extrapolated from stores of 16,384 and 131,072.

| p50; p99; sum, in ms | Used for the design: before | After | Held out: before | After |
|---|---|---|---|---|
| Scan | 0.34; 77; 1,088 | 0.34; 30; 708 | 0.41; 74; 909 | 0.41; 18; 610 |
| With padding | 84; 2,895; 120,800 | 84; 2,858; 120,100 | 95; 2,667; 121,200 | 95; 2,948; 121,500 |
| Scan, with each first era's length | 1.1; 130; 1,448 | 1.1; 36; 989 | 1.2; 106; 1,232 | 1.1; 21; 881 |
| 20 million, scan | 16; 11,400; 116,200 | 16; 4,200; 59,200 | 18; 10,800; 90,300 | 18; 1,600; 44,000 |
| 20 million, with padding | 114; 12,500; 235,900 | 111; 6,800; 178,600 | 130; 12,300; 210,600 | 126; 4,500; 164,800 |

| Definition | 209 | 253 | 207 | 211 | 325 | 251 | 257 | 271 | 737 | 1009 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 215 | 148 | 143 | 119 | 116 | 108 | 64 | 63 | 46 | 39 |
| After | 146 | 4.8 | 7.1 | 127 | 24 | 3.3 | 4.8 | 13 | 45 | 33 |

- **Losses.** 94 definitions have a scan with a source. In 21 alternating runs, the worst took 1.09 times as long, and the median 0.94.
  The worst constructed request, with one limit and a criterion that nearly everybody has, took 1.24. **On a small site the padding
  decides, and three definitions lose 10 to 14% with it:** 207, 731 and 1073.
- **Planning** takes 0.30; 24; 1,162 ms, against 0.29; 23; 1,077. Its p90 rose from 2.7 to 4.9 ms. A third plan is partly paid for by summing
  only the codes that several sets share, which had been 40% of planning: definition 1009 went from 254 to 137 ms.
- **Counts.** Both expressions equal 0.8.0's in all 553 definitions. For the 94, `python -m tests.atlas.network` equals Circe.
- **The bound.** With up to 300 scans with a source in one request, a patient at `max_events` added at most 0.12 d. A scattered patient in
  a semi-join added 0.30 d. `timing.event_pairs` needed at least 577,000 pairs. In 1,500 random requests, no work exceeded 0.8.0's.

## What failed, and wrong guesses

- **Wrong guess:** that the cheaper selections make a semi-join free everywhere. Without a window, `exists(visits a WHERE exists(drugs))`
  took 1.7 times as long. For a filter of one event, d rose by up to 51% for no gain. Neither has a semi-join now.
- The first version took a merged scan's own clause from the first of its filters. That loses patients when the same filter is also
  scanned alone. Rereading found it, and a test has the case.
- Each support plans its events again, so nested unions of filters grow exponentially. That plan is abandoned at twice the vectors.
- **Wrong guess:** that the scan's time extrapolates by patients. 31% of it, and 87% of definition 1389, is the search of the
  dictionary, which does not grow with them.
- Pruning the segments in place would need no second plan. It was rejected on paper, since a scan can serve several nodes with
  different clauses, and a wrong analysis would change a count.

## What stands in the way

The padding is now 70% of the CPU time at 20 million patients. Its largest parts, in the costlier 83 of the 275 definitions, are sorts
(31%), gathers (12%), element kernels (12%), reading columns (9%) and ranks (8%). No rewrite that was found helps more than a few.

| Definitions | Cause | Remedy, not built |
|---|---|---|
| 209, 211, 737 | Their required criteria are common labs too. Only the values are rare. | None, while no condition may change the work |
| 213, 693, 209 | Each `first` of a window sorts its own masked events: 3 of 4 sorts are of one scan. | One order, and the next present event |
| 211 and 4 others | "At least k of these" is a sum, and has no clause. | Unite its terms' clauses. |
| 1281 | `count_distinct(...) >= 1` sorts by value. | Test for existence. |
