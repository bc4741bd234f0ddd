# A backlog froze every coordinator replica

**Found by** independent testers (models).

**How it showed.** When an outage ended with 1,000 of 5,000 requests waiting for quota, no replica answered for
40 to 168 s. A quota read, a wave of refunds or a drop blocked them for 4 to 11 s.

**Cause and fix.**

| Loop | Now |
|---|---|
| Each closed attempt, event, settlement or quota change retried every waiting request | It starts a sweep, of 32 requests per entry. |
| A drop superseded every open request in one entry | Another sweep. Until it ends, no attempt starts, a superseded one cannot close, and no further roster becomes active. |
| Each demand listed every holder of a statistic | Counts per network snapshot, and per draw if there are several |
| A quota read computed the demand of every reserved request | Running sums of the reservations |
| A refusal released each idempotency key, so a request took only 4,096 | The keys of a request share one record. |
| `/v1/pending` and a roster proposal scanned all requests | Indexes by analyst and by roster |

An index of the waiting requests by what blocks them was rejected: one refund of budget can still decide all
of them, so the entry needs a bound anyway.

**What failed.** At first every entry advanced a running sweep. A step takes 4 to 9 ms at 40 sites, and a
replica applies up to 512 entries at once. Now only the sweep's own entries take its later steps. These are
single runs at 40 sites of 3 replicas, with 6,100 pending requests, and with quotas and a budget running out.
The machine was shared, at a load average of 60 to 110 on 32 cores, so not all of the difference need be the change's.

| End of the outage | Longest time without a read, and elections, before | After |
|---|---|---|
| The site returns | 13.3 s, 6 | 1.5 s, 0 |
| It is dropped | 9.0 s, 3 | 2.0 s, 0 |
| It returns after another site's retirement | 0.7 s, 0 | Not repeated |

**Test.** `tests/coordinator/test_bounded_work.py` counts lines per entry at 60 and 6,000 pending releases.
Three of seven simulator seeds use sweeps of one request per entry. The fault checker fails a run in which
saved releases are unreadable for 5 s with no fault at the coordinator.

**Cost.** A pass over 6,000 requests is 188 small log entries. A new request can take freed budget before a
waiting one that the sweep has not reached. A quota's `reserved` includes a shared draw until the analyst's own
release ends, as admission always did. The leader still scans the unsettled attempts for each status message.
