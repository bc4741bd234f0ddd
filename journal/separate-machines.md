# Version 0.7.0 on separate machines

## Questions

Version 0.7.0 had run only on one 32-core machine. That machine saturates near 400 releases a second on the CPU time of
40 small sites, and cannot hold 3,000 replicas. Its proxies emulate round trips, but not a machine's own link, disk or death.

| | Question | Why one machine cannot answer it |
|---|---|---|
| A | On the reference network, what are p50 and p99 at 14 a second, healthy and while machines slow down or die? Is 0.7.0 slower than 0.6.0? | The 40 scans of a release share its cores. With emulated round trips, p99 followed the host's contention: 269 to 478 ms. |
| B | Do 40 sites sustain 1,000 a second for 5 minutes with p99 under 1 s? If not, which rate, and what bounds it? What does `view=totals` gain? | The sites need about 130 cores. |
| C | Do 1,000 sites of 3 replicas and 2 billion rows sustain 100 light releases a second with p99 under 1 s? | 3,000 replicas need about 170 GB, and their stores 190 GB. |
| D | While a coordinator's or a site's machine dies under B and C, is there no error, and is p99 under 2 s? | As B and C |

## Sizes

All machines have 8 cores and 32 GB.

| | Arithmetic | Machines |
|---|---|---|
| A | The reference network is defined as 13 machines. Two networks, one per version, take 2 × 4.7 GB of stores on each of the 9 site machines. | 13, for about 25 minutes: 43 core-hours |
| B | A release costs a site 1.84 ms of scan and 1.3 ms of other work: 126 cores at 1,000 a second, before the tunnels. The machines' speeds differ by a factor of 2, and a release waits for the slowest, so the mean utilization must stay under half. | 39 for the sites, 3 for the coordinator, 1 for the load |
| C | In 0.5.0, 77 replicas kept a machine 56 to 80% busy, so fewer than 39 would saturate. Verification takes 7 cores, over four followers. | The same 39, 5 for the coordinator, 1 for the load |

B and C run one after the other on the same 45 machines: 6 core-hours a minute. A first short run finds the bottlenecks.
The long runs are repeated only for code that has changed since. The site machines also check the values and ledgers.

## The first run

`40d2031`, on 45 machines for 18 minutes: 107 core-hours. Each cell is one run of 12 s over plain HTTP, and gives p50 / p99 in ms.
Packets had up to 60,000 bytes. The same Python loop took 0.43 to 1.0 s on these machines, and some lost 20 to 56% of their time
to the hypervisor. Values were right at one of 40 sites, or 20 of 1,000, per release, and all ledgers matched.

| 40 sites | 100 a second | 300 | 600 | 800 | 1,000 |
|---|---|---|---|---|---|
| Full documents | 315 / 470 | 447 / 742 | 727 / 1,189 | 2,034 / 4,469 | 1,568 / 3,611 |
| `view=totals` | | | 673 / 1,415 | 937 / 1,791 | |
| Packets of 1,500 bytes | | 559 / 893 | 918 / 1,418 | | |
| Loop of the leader; of the busier follower, % of a core | 31; 44 | 50; 53 | 63; 67 | 72; 65 | 77; 78 |
| The leader sends, Mbit/s | 41 | 115 | 229 | 246 | 347 |
| The median site machine, % busy | 12 | 16 | 26 | 33 | 40 |
| Light releases per batch | 4 | 17 | 64 | 62 | 64 |
| Wait for a batch: light; heavy | 34; 20 | 53; 132 | 111; 394 | 78; 424 | 57; 1,608 |
| Prepare: 7/8 of the sites; all | 117; 145 | 134; 191 | 202; 364 | 313; 1,074 | 413; 739 |
| Commit; assembly | 110; 7 | 123; 20 | 193; 45 | 489; 64 | 348; 84 |

The stages are medians over batches, and a wait is the longest in its batch. One site of 20 million rows, on a machine with
20 to 42% steal time, answered last in 60 to 89% of the prepares.

| 1,000 sites | 2 a second | 25 | 50 | 100 | 100, `view=totals` |
|---|---|---|---|---|---|
| p50 / p99 | 518 / 804 | 815 / 1,771 | 1,104 / 1,684 | 4,100 / 5,851 | 1,748 / 2,841 |
| The median site machine, % busy | 32 | 49 | 56 | 69 | 72 |
| Prepare: 7/8 of the sites; all | 145; 184 | 173; 257 | 204; 455 | 444; 2,061 | 355; 626 |
| Commit; assembly | 176; 123 | 228; 112 | 349; 72 | 1,610; 189 | 523; 85 |

The two runs at 100 differ at the sites, so the view does not explain their difference.

- **Wrong guess: the leader's link bounds both networks.** It carried up to 494 Mbit/s, and the view changed no stage.
- **A mistake of method stalled both runs with a dead site machine.** `benchmarks publish` had each site's only source file on one
  host, and a vote needs a drift check by a host that had the file. The site's new leader was elected at once, and named the
  missing host 3 s later. No release finished until that host returned. This is the documented behaviour. The benchmark now
  keeps a copy on each replica's host.
- The Python client saturated the driver's four processes at 400 requests a second. `--slow-http` replaces it there.
- `cluster status` showed all 3,005 replicas as down, since their handshakes took its one loop longer than the timeout. It now
  makes at most 400 calls at once.
- Under load, up to 9 of the 1,000 site leaders a second handed over, nearly all for their `cpu` score, even at 2 releases a second.

## What the first run left open

At 100 a second, the 39 site machines of C were 60 to 85% busy, and a batch reaches a machine's 26 leaders at once. So that
run measured the shared machines, and not the protocol. The second run of C has 78 site machines, for about 15 minutes:
170 core-hours. Half of them end before B. It also alternates, within one load, the changes that the first run suggests:

- Do site leaders answer sooner if a short burst of CPU load does not move them? One machine gives all replicas one load.
- Do other batch intervals lower p99 when sites and coordinator have cores of their own?

## The last two runs

The second run's machines lost up to 66% of their time to the hypervisor, so B has no five-minute run and no dead machine yet.
After A, on its 13 machines, B runs once more on 43 new ones, for about 15 minutes: 86 core-hours. In both, a machine with over
20% steal time under a busy loop is replaced once, before anything is published.

No machine exceeded that limit. The test was useless: steal time appeared only under load that sleeps and wakes.

## C: 1,000 sites on 78 machines

`70f27d1`, with a copy of each source on three hosts. The median site machine was 52% busy at 100 a second, against 69 to 72%
before. But several lost 48 to 66% of their time to the hypervisor, and every round waits for them.

| | 2 a second | 25 | 50 | 100 |
|---|---|---|---|---|
| p50 / p99 | 659 / 977 | 1,023 / 1,636 | 1,240 / 1,841 | 1,574 / 2,265 |
| Prepare: 7/8 of the sites; all | 164; 263 | 207; 369 | 204; 431 | 269; 621 |
| Commit: 7/8 of the sites; all | 143; 206 | 182; 309 | 163; 375 | 234; 456 |
| Wait for a batch; assembly | 0; 63 | 246; 78 | 254; 178 | 271; 137 |
| Loop of the leader, % of a core | 25 | 59 | 63 | 75 |

**Wrong guess: more site machines would meet the target.** Even without the slowest eighth of the sites, the four stages add up
to 911 ms at 100 a second. The interval of 280 ms cannot shrink much while a batch has 16 MB of shares.

Three variants then took turns of 10 s at 100 a second. In the first turn of each, p50 / p99 was 1,781 / 2,511 unchanged,
1,771 / 2,872 with the CPU load capped at twice its mean over 2 s, and 1,936 / 3,291 with an interval of 180 ms as well.
Neither change was kept. The backlog grew from then on, the driver's health checks made it worse (see below), and
2,222 of 10,000 requests failed or timed out. All were published on a retry. That run's values were not checked.

| Silent death at 25 a second: p50 / p99 | Before | A site machine | Then the coordinator's leader |
|---|---|---|---|
| Run 1; values not checked, since the benchmark then called the dead replica | 1,128 / 1,663 | 1,273 / 1,897 | 1,452 / 5,432 |
| Run 2, 75 s after that replica's restart | 2,350 / 12,739 | 4,773 / 10,381 | 1,139 / 3,272 |

No request failed. In run 2 the machine of the first leader lost 52% of its time, and the leadership moved before the second
fault, which therefore hit a follower. Latency fell once that machine was dead. The cause was not isolated.

## A: the reference network

`95fc6fa`. Each version published its own network on the same 13 machines. Runs of 406 requests alternated, with equal seeds.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.6.0: p50 / p99 | 301 / 453 | 232 / 310 | 244 / 566 |
| The highest steal time of a machine, % | 34 | 7 | 15 |
| 0.7.0: p50 / p99 | 251 / 368 | 251 / 445 | 232 / 289 |
| The highest steal time of a machine, % | 29 | 19 | 5 |

These show no difference between the versions. The values of 0.6.0 were not checked. The longer runs are in
[performance.md](../docs/performance.md#reference-network), and are slower than 0.5.0's 228 / 345 and 224 / 388 on other machines.
In the healthy run, p50 by 10 s was 224 to 234 ms for the 70 s in which no far machine lost over 8% of its time, and 375 to 409
while one lost 57 to 59%. No score of the choice of leader includes steal time: [that rule](scale.md#hand-over-from-a-machine-with-steal-time)
was removed for lack of evidence, which these runs supply.

The coordinator's leadership did not return after the first fault, so the two later faults of that machine hit a follower.

## The driver's health checks

The first version marked a coordinator as failed after a check of 0.5 s, and ended its calls. A busy driver process failed its
own checks, opened hundreds of TLS connections again, and so stayed busy. Limiting the failures to a minority did not help.
That ruined two runs, one of C and one of B, whose values were not checked. Silence is now relative to the other coordinators.

## B: 40 sites

The second set of machines (`254851d`) gave 420 / 686 at 100 a second, 662 / 1,324 at 300 and 1,573 / 2,797 at 600. A coordinator
machine with 43% steal time was then replaced. Four variants took turns of 8 s at 300 a second, after one of the ruined runs.

| Variant | p99 of each turn, ms |
|---|---|
| Unchanged | 1,374, 1,439, 1,894 |
| Heavy batches wait at most 60 ms more than light ones, instead of 250 | 1,451, 1,339, 2,778 |
| The interval stops growing at 32 releases, instead of 64 | 1,992, 1,131, 873, 2,776 |
| A scan uses up to 8 threads, instead of 4 | 2,584, 1,601, 1,753 |

The spread within a variant exceeds any difference, so none was kept. Not tried: a histogram of 20,000 cells is a batch by
itself, and yet waits for the heavy interval, 250 ms at 600 a second.

The third set (`ff60fb9`) has [the published figures](../docs/performance.md#scale). These are its medians, in ms.

| | 100 a second | 300 | 300, 5 minutes | 600 | 600, `view=totals` | 1,000 |
|---|---|---|---|---|---|---|
| Prepare: 7/8 of the sites; all | 118; 131 | 159; 244 | 138; 173 | 274; 466 | 205; 272 | 490; 948 |
| Commit; assembly | 105; 8 | 149; 39 | 119; 23 | 240; 73 | 154; 49 | 479; 154 |
| Loop of the leader; of the busier follower, % of a core | 38; 52 | 49; 55 | 50; 66 | 62; 66 | 68; 70 | 67; 66 |

No run at 1,000 a second lasted 5 minutes, since both short ones failed. Rates between 300 and 600 were not tried on this set.
In the 14 s after both dead machines restarted, 344 of 4,145 requests got 503. The driver polls `/healthz`, and not `/readyz`, so it sent them to a
replica that was recovering for 3.6 s.

The four runs took 481 core-hours: 107 for the first, 252 for the second, 40 for A and 82 for the last. About 70 of those went to
the two runs that the driver ruined, and 9 to machines that waited for a scan benchmark whose duration had not been rehearsed.
