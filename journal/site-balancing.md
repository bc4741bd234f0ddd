# Which replica scans a prepare

## Problem

Each zone of the reference network has three machines, with one replica each of 13 or 14 sites. At 300 releases a second,
the busiest machine was at 94% and the least busy at 53%, and the network saturated at 289. The leader
[delegated](site-delegation.md) only what exceeded 500 statistics a second, in equal parts, whatever a store's size or a
machine's speed. The limit is a zone whose three machines saturate together.

## Options

A fluid model compared the rules: 13 sites of 2 to 20 million rows, three machines of 8 cores at speeds of 0.6, 1 and 1.2,
each losing up to 30% of its time, and 7 leaders on the slowest. The times are of a batch's slowest scan, in ms.

| Rule | 300 a second: p50 / p99 | Machines busy, % | 450 a second: p50 / p99 |
|---|---|---|---|
| The leader scans everything; or up to 500 statistics a second | Saturated | | Saturated |
| Fewest open calls | 106 / 430 | 98, 72, 49 | 194 / 952 |
| Mean duration × (open calls + 1) | 56 / 696 | 84, 70, 61 | Saturated |
| The larger of the mean duration and the oldest open call's age | 58 / 264 | 82, 69, 61 | 234 / 1,058 |
| **That larger value × (open calls + 1)** | 50 / 218 | 79, 67, 63 | 106 / 586 |
| The same, with means of light calls only | 52 / 210 | 84, 69, 61 | 96 / 578 |

- Open calls alone give a slow machine a call whenever it has finished the last, so it stays saturated.
- A mean alone decays while a replica's calls are stuck, and then attracts more of them.
- **Wrong guess:** that heavy calls, which vary tenfold, need an estimate of their work or a mean of their own.
- The machines' load from the probes sees neither a saturated interpreter, nor a cold store, nor a distant follower. It was
  added as a lower bound, and [removed again](#a-second-mistake-cpu-load-in-the-estimate).

A duration runs from a call's arrival until its entry can be proposed. So it includes the scan's random delay, and is a part
of what the coordinator already observes. The estimates read only such times and the request, so they reveal no more than those
times do (P9). The choice also excludes followers that consensus finds slow, and that flag does follow CPU load (see below).
Calls with events are neither delegated nor measured. [Light and heavy calls](bugs/bug-light-call-waits-for-heavy-backlog.md) have
separate estimates. A single request at an idle site stays with the leader, so low load costs no more messages.

## A mistake: every site tried the slow follower

The first version let an unused follower's mean decay to zero within seconds, so that it was measured again. At 1,000 sites,
77 share three machines, so some site would try the slowest machine in every batch. In that run the last site's work took 600 ms,
against a median of 62. Delegation was not isolated as the cause.

The second version took a follower's duration to be at least the leader's mean, times the ratio of their machines' loads.

| The model, p50 / p99 | 300 a second | 450 | 100, with a third machine of speed 0.12 and no leaders |
|---|---|---|---|
| The leader scans everything | Saturated | Saturated | 58 / 400 |
| First version | 50 / 234 | 106 / 674 | 40 / 630 |
| With the load ratio | 62 / 204 | 114 / 662 | 44 / 634 |
| And a decay time of 20 s instead of 5, with a weight of 0.4 (longer runs) | 60 / 214 | 108 / 564 | 42 / 308 |

Not built: repeating a call elsewhere after a few times its expected duration. Without an estimate of its work, that would
repeat most heavy calls.

## A second mistake: CPU load in the estimate

An independent tester (a model) noted that the load follows a scan's CPU time, which excludes its delay. One patient's share of it
is small, but no bound shows that it cannot be resolved. The load is the larger of two terms.

- Runnable threads per core, sampled at each probe. A patient adds up to d = 61 µs, so at 200 ms between probes one scan in 3,300
  changes a sample. For a scan of 1 ms, that is a probability of 0.53% against 0.50%. At 99.99% confidence, an observer of the
  samples needs 3.89² × 2 × 0.0052 / 0.000305² = 1.7 million pairs. At 50 ms and 0.1 ms it is 53,000, below the delay's 100,000.
- The process's ratio of waiting to running, from exact counters. If it runs 50 ms in the 2 s window, d changes that by 0.12%.
  Nothing guarantees any noise in this term, and each call compared it with a threshold that an analyst's own calls can move.

So the estimate no longer reads the load. An unused follower's mean decays towards the leader's mean instead of zero. So only a
backlog tries an unmeasured or slower follower. The cost is that a slow leader keeps all calls until two of them overlap.

A new fluid model of the 13 sites compared the rules. Each figure is the median of three seeds, and none is from real machines.

| p50 / p99, ms | 100 a second | 300 | 400 | 100, with a third machine of speed 0.12 and no leaders |
|---|---|---|---|---|
| At least the leader's mean times the load ratio | 24 / 110 | 64 / 426 | 130 / 992 | 20 / 110 |
| At least the leader's mean | 32 / 154 | 84 / 524 | 134 / 1,072 | 20 / 100 |
| Decay towards zero | 20 / 92 | 62 / 420 | 120 / 836 | 20 / 114 |
| **Decay towards the leader's mean** | 20 / 94 | 60 / 402 | 124 / 904 | 20 / 102 |

The last two do not differ clearly at 13 sites, but decay towards zero makes every site try the slow follower again.

CPU load still decides which replica leads, and which followers are slow: those whose score exceeds three times the best one, plus
a margin. That dependence is older than this rule, has no proven bound either, and is [documented](../docs/privacy.md#what-remains).

## Calls finished all at once

Under overload, goodput came in bursts, and was zero for the first 6 s. There were two causes.

- A site's scan queue gave analysts turns, but a call is answered only after its last job. Every batch has a request of the
  busiest analyst, so no call finished until nearly all did. The light jobs of a call with several analysts now share one
  queue. [Heavy jobs do not](bugs/bug-shared-call-gets-one-turn.md).
- A follower dropped jobs after 1 s, and the leader took calls back after 2 s, to the end of its own queue. Now it takes a late
  call back only if it would itself be faster, or after 10 s. A follower skips a job only once the vote is logged or the term has changed.

Five sites of 24 million rows in all, on three single cores with a busy loop each, were offered 450 releases a second for 20 s.
Each row is one run, at a load average of 43 to 69, and includes the rows above it.

| | Goodput, a second | Admitted: p50; p99, s | Resends, % of calls |
|---|---|---|---|
| The first version of the rule | 182 | 3.5; 19.5 | 27 |
| [Resends](resends.md#calls-that-overtake-each-other) and [leaders](leader-under-load.md#bursts-and-steal-time) by peaks | 151 | 7.6; 23.5 | 13 |
| One queue per shared call | 213 | 5.3; 11.1 | 11 |
| No fixed timeouts | 230 | 4.9; 9.0 | 12 |

The host's speed varied by as much as the goodput, so only p99 and the resends differ clearly.

## The rule on real processes

Each machine was a set of cores. The model's gain was confirmed only in part.

| p50 / p99, ms | Fixed rate | Measured durations |
|---|---|---|
| 5 sites on three single cores, one with two busy loops and at first a leader; 100 a second; first version | 3,009 / 6,711 | 936 / 2,646 |
| 13 sites of 143 million rows on 6, 5 and 3 quiet cores, with round trips; 200 a second; first version, with both rules by peaks | 859 / 1,768, 1,217 / 2,592, 3,817 / 4,903 | 839 / 2,703, 844 / 1,748, 883 / 1,477 |
| Those three machines' utilization, first of the runs, % | 56, 84, 77 | 75, 82, 90 |
| 5 sites on three single cores that were all saturated; 130 a second; final version | 625 / 1,197, 684 / 1,418, 656 / 1,596 | 645 / 1,646, 503 / 1,510, 646 / 1,360 |

The 13 sites saturated near 200 a second in both versions, and a backlog with a dead machine drained at 135 to 152 a second
before and 129 to 156 after. Delegation cost them up to 18% more CPU time per release in two of three pairs at 200 a second, and
about 3% in the last row. Values were checked in one run of the last row only.

## What remains

- Only scans move. A leader's log writes and sealing still wait for its machine, and hashed ranks give one machine 7 of 13 leaders.
- Machines idle 25 to 50% while 20 threads wait in bursts, since every replica sizes its threads for the whole machine.
- Shedding admits at least 1,024 requests, so an overloaded network of 200 a second has a wait of 5 s.
