# Where the time goes at full size, in 0.8.0

## Questions

These were written before any machine was borrowed. One 32-core machine saturates on the 40 sites' scans at about 130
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
