# Where the time goes at full size, in 0.8.0

## Questions

These were written before the runs. One 32-core machine saturates on the 40 sites' scans at about 130
releases a second, before the coordinator or a link is busy, and it has no machine that can be slow or die alone.

| | Question | Smallest cluster |
|---|---|---|
| A | Before any speed work: in which phase, and on which machine, does a first-time release spend its time at 14 a second and at saturation, after a restart with a history? | The reference network: 13 machines of 8 cores |
| B | After that work: the same, alternately with 0.7.0. Does it serve 500 a second for 5 minutes, and while a machine dies? What breaks at three times its capacity? | The same |
| C | Do 1,000 sites serve 100 light releases a second with p99 under 1 s? | 39 site machines saturate no earlier than the coordinator; with its 5 and the load, 45 |

## Method

The reference network of [performance.md](../docs/performance.md#reference-network), with packets of up to 60,000 bytes, plain
HTTP, and each export on all three of its site's machines. Temporary probes wrote the time of each attempt's phases and of each
site's answer at the coordinator, and of each call's work, log write and reply at the sites. A sampler read each machine's
`/proc/stat` and each thread's `schedstat`, and `perf` sampled one site machine. The same Python loop took 43 to 79 ms on
these machines. Each release's values were checked at one site, in rotation, and its charge at the coordinator and one site.

The limits: two round trips to the farthest zone take 160 ms. The sites' 72 cores can scan about 980 releases a second, at
1.84 ms per site and release.

## A: before

`2b6dc6ad`, restarted after 25,000 releases. Each column is one run of 40 s. Cells with two numbers are p50 / p99 in ms. The
phases are those of light releases, which are 95% of all.

| Offered, a second | 14 | 100 | 300 |
|---|---|---|---|
| Served, a second | 14 | 99 | 268; 6% were refused with 429 |
| A release | 237 / 312 | 446 / 1,032 | 4,064 / refused |
| Against the limit | 1.5 and 1.9 times | 2.8 and 6.5 times | The rate is 3.7 times below |
| Prepare: half of the sites have answered | 73 / 97 | 109 / 165 | 295 / 725 |
| 90% | 105 / 117 | 143 / 331 | 997 / 2,042 |
| The last | 112 / 145 | 204 / 674 | 2,452 / 6,027 |
| Any site: validation, queue, scan and delay; its log write | 18; 4 | 28; 6 | 177; 26 |
| The last site: the same | 23; 4 | 108; 19 | 1,511; 562 |
| Logging the votes | 4 / 11 | 5 / 18 | 20 / 105 |
| Commit: half; 90%; the last | 57; 88; 91 | 80; 107; 117 | 216; 475; 813 |
| Assembly | 4 / 13 | 14 / 61 | 73 / 441 |
| The rest, by subtraction of medians: HTTP, admission, wait for a batch, the document's write | 24 | 72 | 392 |
| Site machines, %: computing; taken by the hypervisor; idle | 14–31; 0–15; 56–86 | 27–57; 0–32; 28–70 | 51–92; 0–22; 8–42 |
| Their disks busy, %; they send, Mbit/s | 7–18; 5–10 | 11–25; 16–34 | 9–19; 52–97 |
| Sites' CPU time per release, ms: event loops; other threads; tunnels | 634; 238; 104 | 137; 132; 19 | 50; 104; 5 |
| The coordinator's leader, cores; it sends, Mbit/s | 0.48; 20 | 0.63; 41 | 1.05; 98 |
| Rounds of prepares with a resend; site leaders that moved | 0%; 0 | 16%; 5 | 71%; 8 |

A second run at 14 a second gave 246 / 340. Before the restart, 300 a second gave 872 / 1,896, and 200 gave 620 / 1,836.

**Why the last were last.** At 14 a second, a site in the far zone, 59% of the time on its slowest machine, which held 5
leaders. At 100, the tail from 90% to the last site is 61 ms, and 82% of the last answers came from three machines: one
with 7 leaders, one that lost 32% of its time, and the slowest. At 300, 68% came from the machine with 8 leaders.

**What they waited for.** At 14 a second, for round trips and the delay for codes: scan kernels were 6% of a site machine's
busy time, and the interpreter 45%. From 100 a second, for a core: on the busiest machine, event loops stood in the run queue
1.1 to 2.6 times as long as they ran, behind other replicas' scans. That makes a log write of 4 ms take 562. Near saturation,
the kernels were 42% of the busy time, and the interpreter 29%.

**Wrong guess:** that comparing replicas still dominates after a restart, as it did on 0.7.0. At 300 a second,
the largest items in the profile of the leader are writing checkpoints (11%), sending (7%) and applying entries (6%).

## C: 1,000 sites, before

`b2e3a64a`, with 2 billion rows, 77 replicas on each of 39 machines, and 5 coordinator replicas. Each column is one run of
25 s of light releases. No request failed, and each of the 3,185 releases was right at one site.

| Offered, a second | 2 | 25 | 100 |
|---|---|---|---|
| A release | 1,012 / 1,360 | 1,718 / 4,028 | 7,042 / 11,898; 77 a second were served |
| Prepare, medians: half of the sites; 90%; the last | 146; 231; 407 | 185; 252; 716 | 629; 1,138; 2,397 |
| Commit | 124; 206; 323 | 142; 186; 360 | 513; 898; 1,550 |
| Logging the votes; assembly | 19; 142 | 32; 141 | 259; 277 |
| Sites' event loops, cores in all | 69 | 96 | 130 |
| Rounds of prepares with a resend; site leaders that moved | 77%; 169 | 94%; 141 | 100%; 223 |

Several machines, the coordinator leader's among them, lost 25 to 59% of their time to the hypervisor. The first bound is the
idle cost of 3,000 replicas. The tail was the machine that had collected 75 of its 77 sites' leaders, because its two
neighbours were slow: it answered last in 54% of the prepares at 25 a second.

## B: halfway

These 13 machines were slower, at 57 to 101 ms for the loop, and lacked AVX-512. Both versions ran on one network, restarted
with over 50,000 releases. Each cell is one run of 25 s.

| Offered, a second | 14 | 100 | 250 |
|---|---|---|---|
| `2b6dc6ad` | 254 / 342 | 396 / 987 | 2,567 / 3% refused |
| `e0960368` | 329 / 579 | 466 / 910 | 873 / 1,569 |
| Sites' CPU time per release, ms | 1,301; 1,176 | 367; 334 | 213; 200 |

The gain at 250 a second is from [spreading the scans](site-balancing.md), and hardly from CPU time. The loss at 14 a second
is one site: during the second version's runs a machine lost 52% of its time to the hypervisor, and every leader left it but
one. That site answered last in 84% of the prepares. Its log write took 17 ms against 4 elsewhere.

## B: after

A third set of 13 machines, at 41 to 103 ms for the loop. `8c6ef638` ran the first table; later fixes changed how a site chooses the
replica for a scan. The network had been restarted, and grew from 28,000 to 130,000 releases.

| Offered, a second | 200, for 5 minutes | 300, for 25 s | 900, for 25 s |
|---|---|---|---|
| Served, a second | 200 | 284; 2% were refused with 429 | 276; 54% were refused |
| A release | 632 / 1,428 | 2,409 / refused | Refused |
| Against the limit | 4.0 and 8.9 times | The rate is 3.5 times below | The same |
| Prepare: half of the sites have answered | 155 / 307 | 408 / 870 | 1,588 / 3,010 |
| 90% | 222 / 487 | 688 / 1,294 | 2,811 / 4,270 |
| The last | 300 / 823 | 1,474 / 2,759 | 3,730 / 5,697 |
| Any site: work; log write | 69; 12 | 266; 33 | 948; 147 |
| The last site | 179; 22 | 819; 237 | 2,441; 195 |
| Commit: half; 90%; the last | 88; 128; 154 | 167; 304; 594 | 233; 303; 645 |
| Logging the votes; assembly | 5; 43 | 11; 88 | 29; 248 |
| Site machines, %: computing; taken by the hypervisor; idle | 40–73; 1–25; 20–38 | 43–89; 1–43; 8–24 | 54–88; 1–13; 11–33 |
| Their disks busy, %; they send, Mbit/s | 13–25; 24–79 | 11–39; 17–129 | 7–15; 25–116 |
| Sites' CPU time per offered release, ms: loops; other threads | 80; 126 | 51; 116 | |
| Rounds of prepares with a resend; site leaders that moved | 20%; 36 | 77%; 6 | 78%; 8 |

**Why the last were last.** At 200 a second, 64% of the last answers came from two machines that lost 13 to 14% of their time, too
little to lose their leaders. At 300, 84% came from the machine that had taken the leaders of a neighbour with 43%.
Overload cost no goodput and caused no error but 429. The coordinator's leadership moved once in it, off a machine that lost 33%.

**Dead machines,** at 200 a second: no error, and a p99 of 3.7 to 4.8 s. The coordinator had a new leader within 0.4 s of the
partition's scheduled time. The rest was not traced. Two thirds of a zone's capacity is about 190 a second, so a site machine's
death is an overload.

### Against 0.7.0

The versions restarted alternately on those machines, each with its own network. Cells are runs of 22 to 25 s.

| | 14 a second | 200 a second |
|---|---|---|
| `8c6ef638`, 13,000 to 28,000 saved releases | 244 / 358, 253 / 414, 256 / 511 | 505 / 816, 534 / 940, 731 / 1,348 |
| 0.7.0, as many | 239 / 315, 294 / 640 | 938 / 1,805, 1,378 / 2,854 |
| `0d14d983`, about 130,000 | 244 / 349, 268 / 414, 276 / 407 | 590 / 1,005, 726 / 1,281, 803 / 2,939 |
| 0.7.0, under 25,000 | 303 / 484, 274 / 389, 278 / 388 | 1,095 / 2,080, 1,374 / 3,238, 2,326 / 6,958 |
| The last two rows: sites' loops per release, ms | 572–631; 625–714 | 69–79; 85–95 |
| Their other threads | 421–440; 272–324 | 127–138; 115–130 |

At 200 a second, p50 and p99 halve, at equal CPU time in all: the gain is in where and when the work is done. At 14 there is no
difference beyond the spread. The other threads' extra time there was not traced; the scan of the keys after a restart
is one cause to rule out, since only that network had a long history. The 1,000 sites ran on other machines during the first two rows.

In the first run of `0d14d983` at 14 a second, the medians of a prepare were 76, 109 and 117 ms for half of the sites, 90% and
the last, and those of a commit 59, 90 and 93. The last site worked for 27 ms and wrote for 5, and site machines idled 59 to 79%.

The first version (`05dd319`) ran once on the same machines, at the required peak of 1.39 a second for 72 s. It served 1.13 a
second, with a p50 of 18 s and a p99 of 36 s. All 195,000 releases that these machines served in completed runs had the right values at one site each.

## C: 1,000 sites, after

`8c6ef638`, on 45 other machines, of which several lost 30 to 69% of their time. No request failed, and the values were right.

| Offered, a second | 2 | 25 | 50 | 100 |
|---|---|---|---|---|
| A release | 650 / 1,283 | 1,009 / 1,878 | 3,506 / 9,564 | 7,149 / 12,652; 78 a second were served |
| Prepare, medians: half; 90%; the last | 122; 175; 306 | 166; 237; 395 | 282; 404; 1,716 | 591; 888; 3,693 |
| Commit | 101; 143; 208 | 120; 173; 279 | 190; 317; 1,107 | 361; 562; 1,421 |
| Logging the votes; assembly | 11; 52 | 12; 69 | 27; 161 | 90; 281 |
| Site leaders that moved | 195 | 129 | 243 | 137 |

The machines differ from the first run's, so the better figures at 2 and 25 a second are no proof of a gain. Leaders still move
5 to 10 times a second. At 50, 73% of the last answers came from two machines of one triple, two of whose three machines lost
38 to 55% of their time: no replica of those sites was fast.

## What stands in the way

- **At 14 a second, p50.** Above the 160 ms of round trips are about 23 ms of the sites' work, mostly the delay for codes, which
  [cannot shrink](scan-batches.md) without leaking; five replicated writes of 4 to 6 ms; and about 25 ms of fan-out, assembly and HTTP.
  Each of [22 wake-ups per site](wakeup-cost.md) finds cold caches. The target of 200 ms leaves 40 for all of them.
- **At 14 a second, p99.** It follows the hypervisor, since a release waits for the slowest of nine machines in both rounds.
- **The rate.** 500 a second with the machines 70% busy allows 100 ms of the sites' CPU time per release. They use 170, of which the
  scan kernels are 75 to 85, [bound by instructions](scan-batches.md), and the interpreter 50, with no function above 3.3%. This work cut that
  by under 10%. The next step is a native ledger and log path, or fewer postings per code list; neither is a small change.
- **1,000 sites.** At 2 releases a second, the 3,000 replicas' loops already use 62 of 312 cores, and the hypervisor takes more the more often a
  machine wakes. With 77 replicas on a machine, the run measures the machines more than the protocol.

Mistakes of method: a wait that ended early stopped 0.7.0 during one of its runs, so that series was repeated on later code. One
site's publication on 0.7.0 failed once for a cause that was not recorded, and passed when repeated.

## D: faults at the limit

Written before the run. One machine cannot lose its unsynced writes or its link while the others stay busy,
and it saturates at half of this rate.

| Question | Smallest cluster |
|---|---|
| With 1,500-byte packets, does a backlog drain without an error while a machine is dead? Does a power failure of every machine under load lose a release? After a coordinator's rollback at 40 sites, does every document return, and how long do the repair and `cluster reconcile` take? | The reference network |

`ab58379a`, with 1,500-byte packets; one run each. At 100 and 200 a second, p50 / p99 were 463 / 901 and 778 / 1,297 ms, as with large packets.

| At 250 a second, 40 s each | p50, ms | Result |
|---|---|---|
| No fault | 1,469 | p99 3.4 s: the network is near its capacity. |
| A site machine loses power for 13 s. | 2,629 | 4.7% got 429. The backlog drained. |
| A coordinator machine does. | 1,685 | 0.5% got 429, and 3% a 503 from the recovering replica, which the load driver does not retry. |
| Every coordinator machine, for 4 s | 19,841 | The load driver saturated. |
| All twelve machines, for 4 s | | The same. All 123 replicas recovered without an operator. |

All 49,051 documents read back identically, their values were right at one site each, and all 40 ledgers had the expected charges.

**Wrong guess:** that the coordinator stays overloaded after a full outage, since 6,628 requests were still open 200 s after the load.
The driver's four processes were at 100% CPU, in TLS handshakes that its own 2 s timeout ended and its 50 ms retry repeated. In a second run,
a Python client on another machine got new releases in 0.3 to 2.1 s throughout, and no coordinator process used over 52% of a core.

**Rollback.** The coordinator then returned to disks that lacked about 51,000 of 57,000 releases. The first new release came after
281 s, so the repair recovers about 180 a second. All 1,995 sampled documents had their old bytes, by id and by a repeat.
`cluster reconcile` took 44 s on 8 cores, for 150,601 draws at each of 40 sites. Only its last three lines were kept, which agree.
