# The windows counted an abort's request as 0 bytes

**Found by** an independent tester (a model), before any release had it.

**Symptom.** After a site's outage and a coordinator's failover, one analyst cancelled 12 requests of 4 MB at once. Another's
slowest count took 875 to 1,256 ms, against 387 to 788 ms before [aborts had requests](bug-cancelled-scan-has-no-audit-record.md).

**Cause.** Such an abort used the light lane, and neither the coordinator's window nor the site's limit counted its request.

**Fix.** Both count it. Aborts with over 8 KiB of definitions have their own lane and batches, and none starts while 1 MiB of them
is active. The slowest count then took 185 ms, in one run. Counting them in the light lane was rejected, since one abort of 4 MB to
40 sites would close it. At a site, aborts have their own byte limit, so that none waits for a prepare.

**Test.** `tests/site/test_cancelled_evaluations.py`, `tests/coordinator/commit/scheduling/test_scheduler.py`

**Cost.** A large abort can wait for other large aborts. Until it starts, no prepare lists it, so a
[period cap](bug-cancelled-request-uses-period-cap.md) still counts its reservation.

## What stays open

One analyst sends and cancels bodies of 93 KB, whose canonical form has 4 MB, on 12 threads. Six replicas and the clients share
4 cores, at a load average of 25 to 40. Each phase has about 100 counts, so p99 is near the maximum.

| Dataset | Another analyst's p99, idle → loaded, ms |
|---|---|
| The default `max_events` | 58 → 351, 47 → 358; and 69 → 585, 50 → 453, the last with a profiler |
| `max_events = 100`, so the scans' delays are short | 58 → 129, 38 → 153 |

Most of the site leader's samples were in the requests' scans and padding, and it used 16 to 18 s of CPU time in 10 s. So most
of the increase is competition for the shared cores. The coordinator's leader spent its time on log and checkpoint writes and on TLS,
with no single large function. The earlier limit of one scan per analyst gave 266 to 585 ms in the tester's runs, so it helped little, if at all.

Not tried: counting canonical bytes towards the rate limit. It would allow one such request every 4.5 s per replica, also in an ordinary study.
