# A batch interval that follows the queueing delay

## Problem

Version 0.4.0 started a light and a heavy batch every 40 ms at 40 sites, whatever the load. On one machine
the sites then used 21 cores at 55 releases a second, and the highest passing rate was 70 to 88, against
158 to 186 in 0.3.0, whose batches grew under load.

## Options

Only the last was built. The figures of the others are arithmetic.

| Rule | Why not |
|---|---|
| At most 4 batches in flight | Over the WAN that is one batch per 70 ms even with idle sites, and a stalled site fills the window. |
| An interval proportional to the batches in flight | It grows only with the square root of the latency: 85 ms at a latency of 900 ms. |
| Follow the commit rounds alone | They do not show a queue of scans. |
| **Three quarters of the queueing delay** | |

The queueing delay is the time of a light batch's two rounds, less that of the last release that ran
alone, or any shorter one since. The rule takes the least of the last three. After a stall, the batch that
started last was hardly delayed, so the interval does not change. The times include the sites' scans, but
only as the coordinator and the analysts already observe them.

## Measurements

Twenty sites of three replicas and 3,000 rows, confined to 8 cores of a busy machine; one run of 6 s per
cell, so these show the direction only.

| Releases a second | 0.4.0: rounds per release | p50 / p99, ms | With the rule: rounds per release | p50 / p99, ms |
|---|---|---|---|---|
| 14 | 1.98 | 75 / 210 | 1.95 | 100 / 291 |
| 100 | 0.67 | 566 / 929 | 0.41 | 374 / 706 |
| 200 | 0.30 | 1,820 / 2,684 | 0.11 | 1,556 / 2,875 |

The machine's load average rose from 2 to 37 during these runs. On the reference network, a trace showed that
the rule adds no wait: 99% of light releases waited at most 8 ms for their batch at 14 a second, and at most
40 ms at 100 a second.

## A mistake: large batches look like queueing

A large batch takes longer by its size alone, which lengthened the interval further. The interval now stops
growing at about 64 attempts per batch. These are single runs of 8 s, with 40 sites on 39 machines and
three coordinator machines. A different machine led in each.

| | 400 a second: p50 / p99, ms | 700 a second: p50 / p99, ms | Wait for a batch, p90 of both, ms |
|---|---|---|---|
| No limit | 478 / 733 | 1,133 / 1,630 | 221 |
| 64 attempts | 495 / 718 | 936 / 1,604 | 101 |

Both rows are slower than `636f0d2`, which gave 423 / 659 at 600 a second. The fastest coordinator machine had been
replaced since, and the history had grown. The cause was not isolated, so a regression is not ruled out.

## Limits of the scheduler

- An analyst had one queue. With one heavy release active and another queued, that analyst's light releases
  waited behind it. Light and heavy releases now have a queue each.
- **Wrong guess:** that 1,024 active attempts suffice, since they bind only once a release takes a second. In a
  run at 1,000 a second they were all in use, and the backlog grew instead of the batches. The limit is 2,048.
- At 1,000 sites, the limit of 128 MiB allowed about 130 light attempts. It now counts at most 256 sites.
- A release that is a batch by itself split the heavy releases around it into two more batches. It now goes last.

None of these four was timed alone. A longer interval for heavy releases was not tried, because they set p99.
