# Overload, outages and repeats

## Problem

Admission had only hard limits, in the replicated state: 8,192 open requests, and 256 per analyst. A
rejection cost a read barrier, canonicalization and a log entry, and came in order of arrival. Yet a
long queue is right in one case: a 10-minute outage at peak leaves 833 requests.

All figures are from one 32-core machine that also ran the load driver and other work, at a load
average of 20 to 65. Sites have 5,000 to 20,000 rows. Answers and ledgers were checked after each run.

## Who is rejected

| Option | Verdict, by reasoning |
|---|---|
| Reject when the estimated wait passes a target | Needs a drain rate, which is unknown after idleness and wrong after an outage, and it rejects one script's burst |
| Admit bursts, then shrink the limit while a queue stands | One flooding analyst would shrink everyone's burst |
| **A fixed 512 running requests, shared max-min fairly** | No estimate and no mode. The price is a wait of 512 / capacity under overload |

Each replica decides from its own copy of the open requests, with no message. Requests that it has
seen waiting for a down site count only against a larger capacity, also after the site returns;
otherwise the drain would reject the busiest analysts' new requests.

Rejecting before canonicalization conflicts with serving repeats, since only the canonical form
identifies one. Cached bodies are always served, and so are [recently admitted ones](#where-goodput-goes).
Others are parsed within an allowance of bytes, and rejected if that is spent or takes over 25 ms.

## Three times the drain rate, 40 sites

| Step | Drain, per s | Goodput / drain | Rejection p50; p99 | Admitted p50; p99 |
|---|---|---|---|---|
| Shedding (12 s) | 129 | 1.02 | 123 ms; 9.9 s | 3.2 s; 15 s |
| Rejections wait for no worker or barrier (30 s) | 125 | 0.99 | 15 ms; 16 s | 3.7 s; 30 s |
| Connections accepted in batches (30 s) | 138 | 0.83 | 15 ms; 247 ms | 4.1 s; 31 s |
| Aging (30 s, load average 64) | 146 | 0.55 | 22 ms; 356 ms | 6.5 s; 14 s |
| The same (20 s, load average 51) | 151 | 0.68 | 18 ms; 279 ms | 4.9 s; 11 s |

- **Wrong guess:** that the slow rejections were waiting for a worker. They were in the kernel's
  accept queue. uvloop accepts one connection per loop iteration (100 waiting connections, 5
  iterations: 5 accepted), and each delayed client opens more. `api/listener.py` accepts 128.
- **Round-robin starves a burst.** Every admitted request that took over 12 s had arrived in the
  first 3 s, mostly from the busiest analysts, and waited until the overload ended. Now every fourth
  start goes to the oldest attempt that has waited 3 s.
- The 10 busiest of 300 analysts had 90% of their requests rejected, the others 55%.
- A coordinator replica's memory went from 148 MB to 214 MB at 15 s and 236 MB at 30 s. The
  plateau is in [memory.md](memory.md).
- The last two goodput ratios miss the target of 0.8. At 40 sites the network needs most of the
  cores, and other work took a varying share between the drain and the overload, so these runs
  cannot tell that from a real loss.

With 3 sites the leader's event loop is the limit, and the network leaves cores free (12 s runs):

| Parsing allowance on the leader | Drain, per s | Goodput / drain | Rejection p50; p99 | Admitted p99 | Repeats rejected |
|---|---|---|---|---|---|
| As on a follower | 428 | 0.86 | 13 ms; 176 ms | 4.7 s | 0.2% |
| The same | 490 | 0.72 | 19 ms; 299 ms | 5.2 s | 0.5% |
| **A fifth** (one run; not run at 40 sites) | 415 | 0.98 | 11 ms; 89 ms | 4.0 s | 14% |

So part of the loss was real: the leader spent its time looking for repeats. The price of the smaller
allowance is that a repeat which the leader has not cached often gets 429 and needs a retry.

The second run's ledger check failed, because the next run had been started on the same network while
the check was reading it. The last run compared the same ledgers, and they agreed.

## Where goodput goes

Two full-size runs gave exactly 80% of the drain rate. Three things make up the rest.

| Cause | Size |
|---|---|
| The window. The 256 attempts in progress at its end have used CPU, and are not counted. | About 200 of 2,400 releases in 20 s, at 40 sites and 120 a second |
| The reference. A drain of a few seconds ends before its checkpoints. | 0 to 20% above a drain of 20 s, at 10 and 40 sites; no consistent difference at 4 |
| Rejections, and the repeats that the phase sends and does not count | 1 to 3 ms of coordinator CPU per published release, whatever the site count |

The first two are properties of the measurement, so the phase now also prints `steady_ratio`: the last
three quarters of the run, over a drain of the same length. `goodput_ratio` is unchanged.

The third matters in proportion to how cheap a release is. 4 sites of 3 replicas on 6 cores, in
alternating runs of 15 s on a quiet 32-core machine; the driver shares those cores in the first pair:

| Change | Sustained drain, per s | Goodput, per s | Over the short drain | Repeats rejected |
|---|---|---|---|---|
| Before tags | | 304, 345, 327 | 0.72, 0.85, 0.77 | 13 to 14% |
| **A tag of each admitted body in its log entry** | | 293, 329, 310 | 0.71, 0.76, 0.74 | 0 |
| Before batching | 423, 513, 491 | 366, 410, 418 | 0.90, 0.72, 1.06 | 0 |
| **Batching by active attempts** | 572, 593, 607 | 434, 427, 474 | 0.72, 0.74, 0.85 | 0 |

- **Tags** let every replica recognize a recent repeat without parsing, so the allowance for other
  bodies fell from 100 to 60 and then 25 KB a second. **Wrong guess:** that this would raise goodput.
  One busy run at 2 sites said so (0.66 to 0.82); the quiet runs show only that no repeat is rejected.
  A direct-mapped table lost 2% of recent tags to collisions, so it has buckets of 8.
- **Batching** began at 4,000 site calls a second, which 4 sites on 6 cores never reach. The interval
  is now also 1 ms per 5 active attempts above 64. Capacity and goodput rose, but their ratio fell, to
  0.72 to 0.78 of the sustained drain, because three times a higher rate is more rejections.
- **Sleeping 8 ms of every 12 while rejecting**, to handle requests in batches, gave a higher CPU time
  per release in one busy run, and was dropped.

With every change, on a busy machine (load average 60 to 80) and with the driver on other cores:

| Network, at 3x the short drain | `goodput_ratio` | `steady_ratio` | CPU per release, ms: sustained drain; overload |
|---|---|---|---|
| 10 sites of 3 replicas on 6 cores, 20 s | 0.59, 0.59, 0.76 | 0.74, 0.75, 0.82 | 21.8; 25.9, 22.8; 26.7, 23.9; 27.2 |
| 40 sites of one replica on 8 cores, 30 s | 0.71 | 0.85 | 59.7; 65.0 |
| The same on 7 cores, at 2x for 10 minutes | 0.87 | 0.84 | 59.2; 66.7 |

**So there is no clear margin over 80%**, and a network whose releases are cheap misses it.

A rejection costs 0.3 to 0.6 ms on saturated cores, mostly in aiohttp and the kernel. Answering from
the connection's protocol, before aiohttp creates a request and a task, is the remaining step; it
needs aiohttp's private state, and was not built.

## Outages, 40 sites

| Run | Result |
|---|---|
| One site killed for 10 minutes at peak | 835 requests queued, none rejected or sent twice. All published 6.0 s after `cluster up` began. 60 reads of saved releases were identical, 60 polls named exactly that site, and the two other sites sampled held no reservation. |
| Each site paused 0.5% of the time, 2 s at once; 1,000 requests in 200 s | Some site was down 18.5% of the time. p50 59 ms, p99 3.4 s, maximum 3.9 s, no error. A delayed request finished 88 ms after the site returned at p50, and 2.1 s at p99, which is the length of one more spell. |
| 3,000 analysts, each long-polling a release of its own | 1.1% of a core and 32 MB per replica while they waited. All were answered 19 s after the site returned, which is the time to compute 3,000 releases. |

## The API's share of a first-time release

A first-time request used to take a read barrier and then a log entry. The entry now carries the
token's hash and admission checks it, so the barrier is needed only for an answer that comes from
local state. That removes one round among the coordinators; it was not timed alone.

| Body | Share of the traffic | Inline, ms | Through a worker, ms | Of which on the loop |
|---|---|---|---|---|
| Up to 1 KiB | 86% | 0.8 | 1.4 | 0.4 |
| 1 to 4 KiB | 10% | 1.1 to 1.2 | 1.6 to 1.9 | 0.4 |
| Larger | 4% | 5.8 | 6.5 | 0.6 |

These are medians with cold caches. A worker costs 0.6 ms of latency and saves the loop only 0.4 ms on
a small body, so the 1 KiB limit stays. The document that a worker has just built is still
decompressed to send it: that is 4% of a replica's samples at 5,000 repeats a second, and avoiding it
would send three times the bytes back from the worker, to help one replica of three.

## Repeats

The cache of bodies now also keeps the dataset and the release id. A replica starts at most 500 read
barriers a second, since each costs the leader a round. A cached repeat counts as a fifth of a call:
at 5,000 a second the busiest of 300 analysts sends 270 to each replica, and the limit was 100.

| 5,000 a second over 3 replicas, the traffic mix | Served | p50 | p99 | Entries at sites | First-time p50, alone; beside them |
|---|---|---|---|---|---|
| 3 sites, load average 15 | 4,991 | 3.7 ms | 44 ms | 0 | 30 ms; 36 ms |
| 3 sites | 4,996 | 4.6 ms | 42 ms | 0 | 22 ms; 23 ms |
| 3 sites | 4,986 | 4.0 ms | 91 ms | 0 | 21 ms; 28 ms |
| 40 sites (230 MB/s), load average 45 | 4,962 | 9.8 ms | 218 ms | 0 | 72 ms; 179 ms |
| 40 sites, load average 51 | 4,952 | 7.8 ms | 86 ms | 0 | 87 ms; 407 ms |

The rate is met, but first-time latency is not unharmed, least of all at 40 sites on a saturated
machine. The leader's third of the repeats takes 75
to 85% of its event loop on this machine, and our handlers are about a sixth of that profile; the
rest is aiohttp, uvloop and system calls. The next step is to serve repeats in other processes, or to
keep them off the leader.

## Refusing a costly body

Statistics were canonicalized one after another, so a defect in the last one cost the whole body.
`python -m benchmarks.refusals` puts one defect after 960 KB of conditions, in seven shapes. CPU ms
over the shapes, one run each, at a load average of 20 to 40:

| Defect | Before | Fields and tokens in one first pass | Fields, then tokens, then parsing |
|---|---|---|---|
| Cost, cell count, size of a `where` | 190 to 7,400 | 75 to 250 | **1 to 2** |
| Code patterns, parentheses | 220 to 6,100 | 75 to 240 | **44 to 220** |
| Syntax | 270 to 5,700 | 290 to 2,700 | 170 to 3,000 |
| Over 4 MiB of definitions | 6,800 | 2,600 | 2,500 |
| Steps | 550 to 630 | 740 to 790 | 700 to 810 |

- **Garbage collection was half of the worst case** (7.2 s against 3.8 s with it off): the trees have
  no cycles, and every full collection rescanned them. Workers now pause it for the job.
- Each definition was encoded, decoded, encoded to compare, and encoded again by the caller. The last
  is gone, and decoding waits until the total size has passed.
- A refusal for steps became slower, because every expression is tokenized first.
- **Not built: parsing everything before simplifying anything.** It would halve the cost of a late
  syntax error, but add the whole parse to every refusal for steps.
- The last three rows are properties of the canonical form. A lower limit, or an estimate, would
  refuse requests that the documented limits allow.

30,000 mutated expressions, 9,177 of them valid, gave the same definitions and refusals before and after.

Later (`9e2ecc0`), with both versions side by side on a busy machine, two runs each:

| Defect | 0.2.0 | Now |
|---|---|---|
| Code patterns, parentheses | 59 to 211 | 1 to 18 |
| Syntax | 220 to 2,800 | 29 to 220 |
| Over 4 MiB of definitions | 2,500, 2,800 | 1,200, 2,100 |
| Steps | 620 to 700 | 520 to 690 |

- The depth of parentheses is first bounded by string operations, and tokens are needed only near the limit.
- Above 64 KiB of conditions, a regular expression over token classes finds the first expression that has
  a syntax error or an unknown column. The parser then runs on that one first, and decides. A wrong type
  is still found only in order. The pass adds about 0.15 s per MiB to every other outcome.
- A repeated comparison is built once, which took about 20% off the third row.
- **The last two rows are still not quick.** One last `OR TRUE` collapses an expression, so no bound on the
  canonical size holds before simplification. The step limit measures work that has been done.
- The third row's profile is flat: simplifying 42%, parsing 30% and encoding 16%. At best of nine runs it
  took 0.91 s. Sharing comparisons among expressions gave 0.86 s, and omitting the syntax pass 0.83 s, so
  neither was kept. A valid body of that size takes as long.
