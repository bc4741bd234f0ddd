# One analyst's event releases delayed those of all others

**Found by** an independent tester (a model). Causes 2 and 3 were found by reading the code for the same mistake.

**Symptom.** Four requests near the work limit filled their lane and kept a site's cores busy.

| | Cause | Fix |
|---|---|---|
| 1 | Analysts took turns, but a scan is never preempted, so one analyst could hold every thread. | An analyst got a quarter of the first lane, an eighth of the second and one thread of the third. That was [too strict](bug-analyst-limit-leaves-threads-idle.md). |
| 2 | One active request with over 1 MiB of definitions closed the coordinator's window for events while it ran. | The bytes of the analyst with the most do not count against the others. |
| 3 | A cancelled job kept waiting for its analyst's slot for large plans, and counted towards the site's shared limit on calls. | It leaves that queue. |
| 4 | A load that waited for a table's reader held the lock of all loads, and stopped the table's new readers. | After 2 s it releases both and waits. The timeout doubles with each try, so that overlapping readers cannot starve it. |
| 5 | A scan of a retired snapshot ran to its end, and kept the rows on disk. | It stops as a cancelled one does. |

Each rule reads only the request, or the end of a scan with its delay (P9). No limit on a request has changed.

## Measurements

One site of 3 replicas with 3 patients, a coordinator and the clients shared 4 cores, on a machine with a load average of 25 to 90.
One analyst kept 4 releases of 150 or 425 windows open, and sent and cancelled cheaper ones on 4 threads. Another sent 200 counts.

| Version | p50, idle → loaded, ms | p99, idle → loaded, ms | The leader's peak memory, MB |
|---|---|---|---|
| Before | 16 → 49, 16 → 54, 17 → 51 | 58 → 70, 40 → 72, 58 → 75 | 436 to 471 |
| Half of the first lane | 16 → 46 | 32 → 80 | 212 |
| **A quarter** | 17 → 15, 15 → 23, 19 → 24, 14 → 49, 31 → 41, 30 → 44 | 60 → 38, 62 → 54, 55 → 63, **27 → 74**, 56 → 71, 63 → 65 | 168 to 217 |
| A quarter, on 2 cores | 16 → 48 | 59 → 65 | 203 |
| A quarter, without the long timeslice | 31 → 43, 32 → 45 | 58 → 78, 69 → 72 | 162 |

In the third run of a quarter, p99 was 68 ms after two cancellations, and 66 ms after an outage of the whole site with three more.
So the aim of at most twice the p99 was missed in one run of six, which had the quietest baseline. The other analyst's costlier
releases also finished before the fix, in 4 to 13 s, so these runs did not reproduce a full lane. Only the tests show that.

## Rejected

| Option | Why not |
|---|---|
| A limit of 4,000 per event, which still accepts the PhenotypeLibrary | It would cut the hours and the 3 minutes of a stop about tenfold. But a restored site could no longer draw releases that 0.7.0 accepted. |
| A lower priority for scans | A thread that holds the GIL could starve, and the replica would miss heartbeats. |
| A load stops the table's reader | Cheap pinned requests could then stop another analyst's long release for ever. |
| A load exceeds the memory limit | The pinned tables can be a whole store. |

**What remains.** A release that needs the memory of a table in use waits for its reader, which an expected failure shows. Four
analysts together fill the third lane, and two with over 1 MiB each close the window.

**Tests.** `tests/site/test_event_fairness.py`, `tests/site/test_aborted_event_jobs.py`, `tests/store/test_table_cache.py`,
`tests/coordinator/commit/scheduling/test_scheduler.py`

**Cost.** With the first limits, an analyst who was alone got as little as a quarter of the throughput on events.
