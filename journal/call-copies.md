# How many copies of a call

## Problem

Version 0.4.0 sent every call of up to 4 KB to two replicas of a site. With 0.5% packet loss on the WAN, p50
and p99 were still 256 and 533 ms. On one machine, the second copy was 2.4 of a site's 16 ms per batch.

## Long paths: a third copy, and larger copies

A lost packet blocks its connection for over a round trip, and so delays the following messages too. By
estimate, that hits 5% of the copies at 14 releases a second, and both copies at one of 13 distant sites in
6% of releases. Code lists have calls of 6 to 7 KB, which had no second copy at all.

The limit is now 16 KB, and a site at 50 ms or more gets three copies at low load. These are single runs
of 504 requests on the reference network, with 0.5% loss each way, at 14 a second. Both have the new limit,
whose gain was not measured alone.

| Copies | p50, ms | p99, ms | p99 of counts, ms | p99 of a light prepare; of a commit, ms | 20,000 cells, p50, ms |
|---|---|---|---|---|---|
| 2 | 211 | 348 | 338 | 174; 165 | 403 |
| 3 | 220 | 281 | 263 | 115; 103 | 394 |

The third copy costs about 5 ms at p50, also without loss. The other 4 ms were assembly, which ran on another
machine in each run. Calls to leaders now leave before all copies; that was not timed.

A reply of 20,000 cells has about 23 packets, so nearly every such release loses one at some site, and pays a
round trip. Whole copies would not prevent that, and forward error correction was not tried.

## Short paths: one copy

Below a round trip of 15 ms, a resend is cheap. Forty sites of three replicas and 30,000 rows ran on one quiet
32-core machine, with 0.5% failing calls, 8 s per rate: `e636d4b` and that commit with this change,
alternately.

| | Two copies | One copy |
|---|---|---|
| 8 a second: p50, ms | 46.8, 42.4, 44.9 | 39.5, 37.3, 49.7 |
| Slowest of 64, ms | 131, 107, 86 | 107, 92, 90 |
| All sites' CPU per release, ms | 635, 609, 652 | 553, 524, 599 |
| Leader's loop per release, ms | 26.4, 23.3, 25.8 | 19.7, 16.9, 20.0 |
| 300 a second: p50, ms | 1,669, 369, 346 | 295, 264, 473 |
| p99, ms | 3,175, 754, 837 | 557, 465, 885 |
| Time that the CPUs waited for the host's, s | 146, 14, 15 | 11, 6, 29 |

The CPU times do not overlap. The latencies do, and follow the host's contention.

## A third copy only after late replies, in 0.7.0

At 14 releases a second over emulated round trips of 20, 50 and 80 ms, 27 of 40 sites got three copies, on paths that lost
no packet. The limit changed every 2 s in one run on a quiet 32-core machine, with 0.5% of the copies failing.

| Most copies | Releases | p50, ms | p99, ms | The leader's fan-out of a commit, ms |
|---|---|---|---|---|
| 3 | 262 | 220.7 | 267 | 3.5 |
| 2 | 234 | 216.1 | 258 | 2.6 |
| 1 | 238 | 219.1 | 385 | 1.7 |

So a distant site now gets its third copy only for 100 calls after a late reply, and while one of its replicas has answered
none of the last five calls. A reply is late if it follows the first one to its call by half a round trip. A failed copy has
no reply, so it does not count. By arithmetic, two copies are both blocked in over 0.5% of the releases once 1.4% of the replies
are late. At that share, 100 calls pass without a late reply with a probability of 6%.

With real TCP and 0.5% loss, both rules ran at the same time on 8 cores of a busy machine, whose delays hide small differences:
`partitions --sites 13 --loss-percent 0.5 --cases none --seconds 30`, with percentiles added to its report.

| 387 requests per run | Always three | After late replies |
|---|---|---|
| p50, ms | 273, 249, 322 | 271, 258, 301 |
| p99, ms | 433, 439, 380 | 422, 368, 425 |

The kernel's count of retransmissions was rejected as the signal: it covers one direction, and relays hold the sockets.
