# A site's overhead in 0.7.0

## Problem

The aims were half of a site's 1.5 ms of CPU time per release under load, less overhead at low rates, and a
p50 of 200 ms over emulated round trips of 20, 50 and 80 ms. **The CPU time fell by 7%, and the p50 was
missed.** [site-cpu.md](site-cpu.md) and [site-delegation.md](site-delegation.md) have the earlier work.

## Profile

A sampling profiler that counts runnable threads put 51 to 76% of the samples in the idle event loop,
because the machine was busy. These figures are from `SIGPROF`, which follows CPU time. They cover all
replicas of 6 sites with up to 2,000 rows and a history of 20,000 to 35,000 releases, before the changes below.

| Share of CPU time, % | Draining a backlog | 14 a second |
|---|---|---|
| Applying entries, on three replicas | 24 | 6 |
| Checkpoints, on three replicas | 16 | 9 |
| Validation and the first ledger check | 14 | 4 |
| Compiling and running the scan | 10 | 4 |
| Noise | 6 | 2 |
| Signing and sealing | 4 | 2 |
| Sockets, Raft, probes, threads and the event loop | 26 | 73 |

The table omits two passes that follow a restart. At 14 a second, the comparison of records was 24% of the
CPU time in one run, and the scrubber 26% in another. The scrubber is limited to 2% of a core per replica.

The interpreter is about 60% of the time, and the kernel 11 to 18%. Under load, the largest function is
`add_noise`, with 5%, and only four others exceed 2.1%.

## Changes, each on top of the one before

The variants ran at the same time, as two sites each of one network, on a busy machine. CPU time per site
and release, in ms:

| | Draining | 14 a second |
|---|---|---|
| Start | 1.49, 1.52 | 12.2, 12.1 |
| A release's costs move between the accounts once, not per draw; an empty policy reads no draw | 1.43, 1.47 | 12.0, 12.0 |
| Recent keys are indexed only for a scan; the pending keys' checksum is updated, not recomputed | 1.44, 1.44 | 11.8, 11.7 |
| An idle comparison is considered every 200 ms, not in every flush | 1.41, 1.44 | 12.4, 11.8 |
| The planner caches small selections and aggregations | 1.40, 1.40 | 11.9, 11.9 |

Only the first change and the total exceed the spread. A second run gave 1.67 and 1.66 against 1.56 and 1.56.

A comparison pass now has ranges of 120 records every 750 ms, in place of 32 every 200 ms. Each range costs
eight messages, and each scan lists 128 keys anyway. With a pass in progress at 14 a second, five sites each
used 13.4 to 13.7 ms before and 12.4 to 12.8 ms after. Each range now blocks the loop for longer.

## Not adopted

Each is against 1.56 ms, in that second run.

| Variant | ms | Why not |
|---|---|---|
| No delegation to followers | 1.51, 1.48 | The leader's process then uses 1.04 ms instead of 0.70, and saturates sooner. |
| A cache of validated parts that is 8 times as large | 1.54, 1.50 | Up to 10 MB more per replica and schema |
| glibc keeps 8 MB of freed memory | 1.56, 1.53 | No gain |

## Where a release's latency goes

Forty sites of three replicas ran on a quiet 32-core machine, at 14 releases a second, with 0.5% of the
calls failing. Temporary probes wrote the monotonic clock in every process. These are medians in ms over
about 200 light rounds, for the last of the 13 sites at 80 ms to answer. The release's p50 was 219 ms and
its p99 252 and 258 ms, in two runs. A third, whose host was contended, gave 232 and 329 ms.

| Step | Prepare | Commit |
|---|---|---|
| The emulated round trip | 80 | 80 |
| Fan-out, the delaying proxy and the coordinator's reads | 4.1 | 4.2 |
| Validation, or planning the charge | 0.5 | 0.1 |
| To the scan's thread and back | 1.1 | |
| Scan, **delay for codes** and noise | 18.4 | |
| Replicated write | 2.7 | 4.7 |
| Answer, seal and socket writes | 0.3 | 0.7 |
| The round | 108 | 90 |

So the sites add 28 ms, of which 18 are the largest of 13 random delays and 7 are replicated writes. A write
takes 1.3 to 1.6 ms with one distant site, so most of the 7 is the disk and the cores that the sites share.
Their other steps take under 3 ms. Without the delay, the p50 would be 201 ms, by subtraction.

Two variants alternated with the unchanged code every 1.5 s, in the same two runs. The rounds' p50, in ms:

| Variant | Prepare | Commit |
|---|---|---|
| Unchanged | 108.1, 108.0 | 90.1, 90.7 |
| The leader writes its own reply before the copies for its followers | 108.1, 108.3 | 89.9, 90.1 |
| Also, the coordinator sends the copies of a call 7 ms later | 107.3, 107.8 | 89.6, 89.4 |

**Wrong guess:** that the copies disturb the leader's work enough to matter. Both variants together save
about 1.4 ms of a release, and the second adds 7 ms to each loss. Neither was kept.

## Against 0.6.0

Forty sites of three replicas and 1,000 to 2,000 rows ran on a quiet 32-core machine, with 0.5% of the calls failing.
The versions alternated, each with its own benchmark and a new network per run. `870cc346` also has
this version's changes to the coordinator and to the delay for codes. The host took more time from the runs of 0.6.0: 16 to 29 s
of CPU wait against 1 to 8. No request and no check failed; values were checked at one site per release.

```sh
python -m benchmarks network --sites 40 --rows 1000:2000 --phases steady drain --steady-rates 14 \
    --steady-seconds 8 --drain-seconds 8 --check-sites 1 --sample-releases 1
```

| | 0.6.0 (`1645abeb`) | `870cc346` |
|---|---|---|
| Draining: CPU time per site and release, ms | 1.76, 1.51, 1.60 | 1.44, 1.46, 1.34 |
| Releases a second | 312, 358, 337 | 386, 371, 405 |
| 14 a second: CPU time per site and release, ms | 9.5, 9.4, 9.4 | 9.1, 9.7, 9.2 |
| p50, ms | 63.0, 64.0, 63.0 | 53.4, 56.3, 54.2 |
| p99 of 112 requests, ms | 100, 123, 116 | 105, 96, 100 |

## What remains

The largest step that is done twice, the look-up of each draw before its scan, costs 2%. Applying and checkpoints, which every replica repeats, are 40%
under load. A native ledger and record layer is the one change that could take much of that, and it would
still not halve the total. At low rates the cost is 40 to 50 context switches per release, with cold caches.
