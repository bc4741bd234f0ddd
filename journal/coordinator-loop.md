# The coordinator's event loops, in version 0.5.0

## Problem

In 0.4.0, the leader's loop was 95% busy at 600 releases a second with 40 sites. The plan was to move
authentication, waiting and submissions to the front ends, and the records to another process. **The profile
supported none of that.** Calls to sites, which were the largest part, now go through the followers.

## A busy loop is not a saturated one

Below saturation, every admission gets a round of appends of its own, and every message a wake-up. At 300 a second, the
leader handled 170 rounds and 2,100 messages a second. Two followers with nearly equal work were 28% and 67%
busy, on machines of one type. When messages queue, they share their wake-ups. With 4 sites at 600 a
second, the leader's loop took 1.16 ms a release, and 0.70 once all three loops were confined to one core.

So only a saturated profile shows the bound. This one is of 24 sites at 600 a second, with the three loops on
one core of a busy machine. The leader took 0.57 ms a release, and each follower 0.53.

| Part | Share of the leader's loop | The same work with warm caches |
|---|---|---|
| Applying admissions and publications | 40% | 60 µs, in 270 calls with no hot spot |
| API handlers, for a third of the requests | 13% | |
| Receiving and decrypting | 13% | 0.55 ms per MB |
| The driver | 8% | |
| Encrypting and sending | 7% | 0.45 ms per MB |

Authentication is 1% of the loop. Unpickling a request takes 13 µs, and a typed decoder would take 4. Followers'
loops are as busy as the leader's, so keeping HTTP requests off the leader would move the bound to them. At
700 a second, the leader's loop waited for the GIL for 6 to 7% of the time, on an overloaded machine; that is the most
that a separate process for the records could gain.

## Costs that grew with the backlog

On separate machines at 1,000 a second, thousands of requests were open. The load shedder recounted them, for 7% of
each loop. Each checkpoint, one per 8 MiB of entries, encoded them all, for 5 to 6%. So a network that had fallen behind
became slower.

The shedder now copies admission's counts by analyst, and visits only the requests that an outage delayed. A checkpoint waits for
four times the state's size in new entries. Its size limit is also randomized, like its interval: all replicas reached the
same limit at the same entry, and 3% of the leader's syncs took over 34 ms.

Afterwards, at 800 a second (`c9cb142`), the recount was under 2% of each loop and the checkpoints at most 3.4%. The backlog was
smaller too, so that is no controlled comparison. **The target of 1,000 a second was missed:** p50 was 2.0 and 1.5 s in two runs at
800, and 2.5 s at 1,000, where 8% of the requests were rejected. All three loops were 90 to 100% busy: applying entries took 11 to
18%, receiving 9 to 16%, sending 9 to 12%, and the event loop's own polls and reads 20 to 32%.

## Grouping proposals again

`b84f8d8`, removed in `9cc03d8`, held proposals for up to 20 ms, in proportion to their rate above 100 a second. Unlike
[the last attempt](coordinator-processes.md), it covered publications too.

| | Without | With |
|---|---|---|
| Separate machines, 40 sites, 400 a second, switched every 4 s: p50; p99, ms | 317; 424 | 329; 436 |
| The two followers' processes there, % of a core | 80, 41 | 74, 36 |
| One quiet machine, 24 small sites, 700 a second: leader's loop, ms a release | 0.99, 1.01, 0.99 | 0.80, 0.81, 0.85 |
| p50 there, ms | 176, 195, 272 | 167, 344, 308 |
| Drain rate there, one core per replica | 402, 373, 312 | 394, 348, 328 |
| Two cores per replica | 622, 565, 493 | 626, 586, 516 |

It saves only the work that saturation removes anyway, and costs latency before that. Answers were not checked in these runs.

## Twice the cores

`--sites 24 --replicas 1 --rows 1000:1100 --phases coordinator_cores`, with 1,600 requests per core, in three alternating
runs on a quiet 32-core machine. Answers were not checked. The phase now omits the start and the end of the load, and
reports how busy the cores are.

| | 0.4.0 | `376fe67` |
|---|---|---|
| One core per replica, releases a second | 380, 437, 392 | 342, 354, 349 |
| Two cores | 656, 638, 625 | 620, 578, 635 |
| Ratio | 1.72, 1.46, 1.60 | 1.81, 1.63, 1.82 |
| Mean use of the cores, with one and with two | 93%, 82% | 88%, 80% |

The busiest replica used 100% of one core and 91 to 93% of two, so the coordinator was the bound. The ratio meets the target
of 1.6, but it rose only because one core is 11% slower than before. The followers now make the calls as well as the documents,
and the leader's core is probably the one that is idle for a third of the time.
