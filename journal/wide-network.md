# What bounds the rate on 45 machines

39 site machines, up to 5 coordinator machines and one for the load, each a shared virtual machine of 8
cores, at round trips of 20, 50 and 80 ms and an MTU of 1,500. Traffic passed through tunnels that use
the machine's own cores. Plain HTTP, one run per cell, no check of values. The first three sections are of
version 0.4.0, and the last of 0.5.0.

## 40 sites

| Commit | Rate | p50 / p99, ms |
|---|---|---|
| `c9688fc`, just after publishing | 300 | 535 / 927 |
| `c9688fc` | 600 | 1,903 / 4,328 |
| `c9688fc` | 400 | 464 / 704 |
| `9ee2ee0` | 300 | 347 / 603 |
| `c776264` | 400, 500, 600 | 538 / 948, 866 / 1,450, 1,219 / 3,773 |

The target was 1,000 a second. At 600 the coordinator leader's loop was 95% busy (its machine had 25%
steal time), and each follower's 68%.

- A native profile of the coordinator's loops showed garbage collection at 9%, `getpid` inside
  `asyncio.get_running_loop` at 6 to 7%, the load shedder at 7% and catalogue indexing at 8%. All four were
  changed before `c776264`. The runs above show no gain beyond their own spread, and none was timed alone.
- Profiling with pauses ruined that run (p50 4 s at 400 a second, with 503s). It is not in the table.
- **A wrong guess:** a site leader's main thread at 100% looked like a busy loop. Counting immediate wake-ups
  found a few hundred in 10 s. It is ordinary Python: validating definitions 33%, the rest of planning a
  prepare 17%, applying entries 8% and sealing 10%.
- **The bound** is therefore about 1.5 ms of one loop per release at a site, and about as much at the
  coordinator's leader, or 600 to 700 a second. More machines do not move it. Next would be to validate and
  scan on a site's followers, and to keep HTTP requests off the coordinator's leader.

## 1,000 sites

| Network | Rate | p50 / p99, ms |
|---|---|---|
| One replica, 3,000 rows a site, 9 machines, 3 coordinators, before slices (`4ded073`) | 2, 10, 40 | 1,315 / 1,529; 1,204 / 4,432; 1,356 / 3,073 |
| Three replicas, 2 billion rows, 39 machines, 5 coordinators, with slices (`9ee2ee0`) | 2 | 905 / 1,353 |
| The same | 50 | 13,696; 191 of 400 were unfinished 10 s after the last arrival |

The target was a p99 of 1 s at 100 a second. The run at 50 was not short of CPU: the busiest coordinator
process was at 66%. The logs show the coordinator's leadership moving again and again, three times within
a second. Each leader had a link or loss score far above its followers'. The likely cause is that a round
sends two copies of the call to each of 1,000 sites in one burst. That load follows the leadership, so the
rule that an overload slows all replicas alike does not hold for the leader's link. All 424 releases were
in every replica's catalogue afterwards.

Not tried: sending no second copy above a total size per round, letting followers send their slice's
calls, limiting the batches in flight, and tolerating a slow leader once its successor was slow too.

## 200 sites

The target was a p99 of 500 ms at 100 a second; the runs gave 883 and 1,062 ms. Histograms of 20,000 cells
are 1% of the traffic and took 1.1 s at p50, so they set that percentile.

## Version 0.5.0

The last runs, of `5cac5f9`, are in [earlier-figures.md](earlier-figures.md#scale). 1,000 sites no longer
collapse. 200 sites did not improve: p99 was 967 and 968 ms, and p50 rose from about 485 to 541 and 595 ms.

**At 40 sites, the last runs are worse than an earlier commit's, and than 0.4.0's.** These runs used one
network, in this order, and were not alternated.

| Commit | Rate: p50 / p99, ms |
|---|---|
| `636f0d2`, just after publishing | 300: 312 / 456; 600: 423 / 659; 900: 1,128 / 1,806 |
| `c9cb142`, after a coordinator machine was lost and replaced | 800: p50 2,019; 1,000: p50 2,531, 8% rejected |
| `5cac5f9`, after a site machine was replaced too | 300: 578 / 1,366; 500: 821 / 1,726; 650: 1,448 / 2,221; 800: 5% rejected; 1,000: 16% rejected |
| The same | 300: 371 / 583; 450: 528 / 1,294 |
| The same | 300: 555 / 1,474; 400: 596 / 1,559 |
| The same, with 13 site leaders sampled without pauses | 300: 458 / 1,715 |
| The same, with one site leader paused by a profiler | 300: 815 / 2,695 |

The cause was not isolated. The code, two machines, the history (over 50,000 releases) and the hosts' other load
all changed. At 300 a second, every site machine was at least 54% idle, two had 13 to 14% steal time, and each
coordinator replica's process used 72 to 84% of a core. The slowest coordinator machine ran a Python loop at half
the fastest one's speed.

The two commits then alternated on copies of one fresh network. Each run began about 15 s after a restart, with
7 s per rate.

| Commit | 300 a second: p50 / p99, ms | 550 a second |
|---|---|---|
| `636f0d2` | 475 / 1,099; 395 / 727; 404 / 1,197 | 1,171 / 1,881; 629 / 926; 610 / 991 |
| `5cac5f9` | 350 / 524; 641 / 1,000; 706 / 1,238 | 561 / 934; 897 / 2,317; 577 / 1,229 |

The earlier commit did not repeat its first figures, and the ranges overlap. So the machines explain much of the
difference, and these runs neither show nor exclude a regression. History alone does not explain it: on one busy
machine with three small sites, p99 stayed between 140 and 188 ms over 80,000 releases at 500 a second. A machine's
death under load was not timed again.

**A wrong reading:** `top -H` showed site leaders' main threads at 76 to 100%. For one of them,
`/proc/PID/task/PID/stat` gave a quarter of the process's time to that thread. That version of `top` prints
the whole process's time in the main thread's row. Loop utilizations in this journal that came from `top`, those
in the first section included, are therefore too high.
