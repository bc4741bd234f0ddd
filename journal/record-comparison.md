# Record comparison, and a restarted network with a history

## Problem

After each restart, a group's replicas compare all their records, one range at a time. For every range,
`Overlay.scan` copied and sorted everything written since the last checkpoint, on the event loop, 12 times a
second. That raised p99 from 189–345 ms to 856–982 ms. At a million releases a pass took about 13 hours.
Benchmarks of new networks did not show it, because their pass ends at once.

The target is for a restarted network of 3 sites with a million saved releases, at 150 first-time releases a
second: a p99 within 1.2 times a new network's, and a replica's restart in 10 s. Before the changes, the p99
was 1.3 to 2.4 times at 60,000 releases.

**The p99 target is missed: the ratio is 2.7 at [a million releases](#a-million-releases).** A follower restarts in
0.8 to 2.7 s at that size.

## Changes

| Commit | Change | Gain, on a busy machine |
|---|---|---|
| d21a37a8 | Recent keys are in buckets by their first two bytes. A scan sorts only the buckets that it reaches. | A scan of 32 records among 30,000 recent writes: from 15.9–21.5 ms to 0.17–0.60 ms |
| e2c5e2d1 | A scan updates the buckets, so a write does not. The pending keys' checksum is updated, not recomputed. | Within the spread: from 1.43 and 1.47 ms of a site's CPU time per drained release to 1.44 and 1.44 |
| b4420178 | Ranges have 120 records every 750 ms, instead of 32 every 200 ms. An idle comparison is considered every 200 ms. | During a pass at 14 releases a second: from 13.4–13.7 ms of a site's CPU time per release to 12.4–12.8 |

[site-overhead.md](site-overhead.md) has the runs of the last two. A pass still reads 160 records a second,
so it is no shorter, and each restart still begins one.

## Runs

Commit 5be5fb56 ran on a quiet AMD EPYC virtual machine with 32 cores, 128 GiB, ext4 and Python 3.11.7. The
coordinator and the 3 sites have 3 replicas each, and a site has 20,000 rows. No earlier commit ran beside it,
so these runs do not measure the gain of the changes.

```sh
python -m benchmarks history DIR --sites 3 --releases 1000 200000 \
    --phases latency --rounds 1 --rate 150 --seconds 20
```

The command ran six times, after one run with `--seconds 2 --workers 4` that filled both networks and built
the search index. The fill of 200,000 releases took 109 s, the index 38 s more, and the directory had 3.1 GB.
Each run starts each network, sends 2 s of warm-up, and times 3,000 requests. No request failed, and every run
had `check_failures=0`. Each cell lists the runs in order.

| | Small network | 200,000 saved releases | Ratio of medians |
|---|---|---|---|
| First-time p50, ms | 57.2, 66.4, 60.2, 63.2, 63.2, 61.7 | 126.5, 117.6, 119.4, 125.9, 113.9, 124.6 | 1.95 |
| First-time p99, ms | 84.4, 108.2, 91.9, 97.0, 95.8, 101.9 | 237.7, 217.1, 208.6, 293.3, 251.6, 321.3 | 2.54 |
| First-time maximum, ms | 129.5, 149.7, 172.1, 124.4, 116.3, 151.7 | 358.4, 282.3, 287.4, 362.8, 324.2, 368.4 | 2.44 |
| Coordinator's CPU time per release, ms | 8.90, 10.9, 9.56, 10.6, 10.7, 10.5 | 23.4, 22.8, 23.2, 23.9, 22.5, 23.8 | 2.21 |
| Of that, the leader's event loop, ms | 2.30, 2.86, 2.48, 2.62, 2.64, 2.56 | 6.57, 6.56, 6.57, 6.52, 6.53, 6.52 | 2.53 |
| All sites' CPU time per release, ms | 6.98, 8.52, 7.54, 7.97, 7.82, 7.57 | 12.1, 12.0, 11.9, 12.3, 11.7, 12.6 | 1.57 |
| Old repeat p50, ms | 4.44, 4.60, 4.26, 4.42, 5.11, 4.04 | 10.1, 6.17, 7.15, 8.39, 6.08, 10.8 | 1.75 |
| Old repeat p99, ms | 11.4, 13.5, 11.6, 14.8, 13.0, 10.8 | 30.0, 42.9, 28.5, 48.2, 18.7, 28.7 | 2.39 |
| Coordinator leader's memory, MB | 193.1, 203.6, 200.7, 237.1, 185.2, 194.0 | 232.5, 250.5, 233.1, 260.4, 224.1, 231.1 | 1.18 |
| Site leader's memory, MB | 71.8, 77.4, 73.4, 72.8, 77.7, 84.3 | 88.7, 91.4, 93.8, 86.1, 94.6, 97.8 | 1.23 |
| Restart of a coordinator follower, s | 1.58, 1.65, 1.60, 1.50, 1.85, 1.99 | 2.63, 1.84, 1.79, 2.01, 1.67, 1.75 | 1.12 |
| Restart of a site follower, s | 1.22, 1.23, 1.14, 1.19, 1.27, 1.56 | 1.33, 1.29, 1.37, 1.30, 1.32, 1.33 | 1.08 |

The p99 ratios of the single runs are 2.8, 2.0, 2.3, 3.0, 2.6 and 3.2. The small network is not strictly new:
it is restarted too, and it grew from about 1,600 releases before the first run to 21,400 after the last.

Other runs:

| Run | Saved releases | Requests | p50, ms | p99, ms | Restart of a coordinator and a site follower, s |
|---|---|---|---|---|---|
| The preparatory run above, directly after the index was built | 200,000 | 300 | 62.8 | 87.3 | 2.07, 1.32 |
| An earlier commit on a busy machine, `--rate 150 --seconds 30` | 1,000 | 4,500 | 71.9 | 580.3 | 2.32, 1.84 |
| f900106a on 2 cores of a busy machine, `--rate 30 --seconds 3` | 1,000 | 90 | 128.8 | 319.0 | 2.46, 1.43 |

The second of those also filled a million releases, in 1,023 s with 4 workers, and indexed them in 283 s. Its
load on that network ended without figures.

## The probable cause: verification of the search index

With 200,000 releases, the leader's event loop used 6.5 to 6.6 ms per release in every run. At 150 a second,
that is 98% of a core, so the loop was saturated.

After a start, `CatalogueIndex._load_size` reads every indexed catalogue entry on the event loop, to check each
segment's digest. It yields every 16 entries, but has no rate limit and ignores `MAX_OPEN_REQUESTS`. Version
0.6.0 has this check too. The evidence:

- An idle network of one site and 40,000 releases was restarted on 2 cores of a busy machine. Each coordinator
  replica's event loop used 3.5 to 4.6 s of CPU time in the 8 s after `cluster up`, and then about 1.5% of a core.
  Of 347 `py-spy` samples of one replica in that interval, 305 were in `_load_size`.
- The preparatory run started with an empty index, so it had none to verify. Its p50 and p99 were those of the small
  network. It had only 300 requests.

That is about 100 µs per saved release. **Extrapolated** to a million releases, it is 100 s of each coordinator
replica's event loop after each start. The timed 20 s begin a few seconds after the start, so they measure that
interval. Latency after it was not measured, nor was a run with the verification paced or removed.

The sites' CPU time also rose by half. They were not profiled. Their comparison pass and scrubber both run
after a restart, so pacing the verification may not be enough to reach the target.

## The failed fill of a million releases

On the quiet machine, the fill with `--workers 16` ended with `FileNotFoundError` for a file of a site's database,
so the runs used 200,000 releases. Each worker of `benchmarks.history_fill` opens and closes the same databases when
it starts. SQLite deletes the WAL when its last connection closes, which can happen between another worker's listing
of the files and its `evict_cached_pages`. Four processes that opened and closed one `OfflineGroup` in a loop
reproduced the exception: three failed within 14 iterations, on `records.sqlite-wal`. The race is in the benchmark,
and is not fixed. The fills with 2 and 4 workers succeeded.

## Pausing the verification

Commit b6800178 pauses the search index's verification for nine times as long as each batch took, while any request is open.
It ran alternately with 5be5fb56 on one restarted network of 3 sites and 150,000 releases, at 150 a second for 8 s, on a
machine with a load average of 7 to 18.

| | 5be5fb56 | With the pause |
|---|---|---|
| p50, ms | 116, 66, 65 | 66, 71, 70 |
| p99, ms | 188, 103, 102 | 130, 116, 160 |
| The leader's loop per release, ms | 6.6, 3.2, 3.1 | 3.5, 3.8, 3.7 |

The last two runs without the pause took 10 s longer in all, and their CPU time suggests that the verification had ended before
the load. So the pause seems to trade a short doubling for a smaller slowdown that lasts ten times as long. It was removed.
The better design is to verify nothing entry by entry: a hash chain over the catalogue would let one comparison check the index.

## A hash chain over the catalogue

Each catalogue entry now has a record with a hash chain of the release ids so far, and a segment's digest includes the chain's
value at its last entry. So a start verifies the last segment alone. Entries from before 0.7.0 have no chain, and are read until
one segment ends with a newer entry. The chain costs a record of 41 bytes per release.

| At 150 a second after a restart, CPU time per release | Small network | 200,000 releases, before | With the chain |
|---|---|---|---|
| The leader's event loop, ms | 1.9 to 2.3 | 6.5 to 6.6 | 2.1 to 2.2 |
| The coordinator, ms | 8.2 to 9.0 | 22.5 to 23.9 | 9.0 to 9.5 |
| All sites, ms | 6.7 to 7.2 | 11.7 to 12.6 | 9.5 to 9.6 |

The middle column is from the quiet machine above, and the others are three runs each at a load average of 60 to 80, so their
latencies say nothing. In a profile of one site, the extra samples were the scrubber's first pass (145), the lookup of new draws
in a larger database (105), and checkpoints (68), beside about 1,400 samples with no history. Those were left as they are.

The fill's workers now open the databases under a file lock, which ends the race on the WAL.

## A million releases

Commit e87ec182, which has the chain, ran on a quiet AMD EPYC virtual machine with 32 cores and 128 GiB.

```sh
python -m benchmarks history DIR --sites 3 --releases 1000 1000000 --workers 16 --phases
python -m benchmarks history DIR --sites 3 --releases 1000 1000000 \
    --phases latency --rounds 1 --rate 150 --seconds 20
```

The fill took 464 s, the search index 230 s more, and the directory had 16 GB. The second command ran once with
`--seconds 2`, and then six times. No request failed, and each of the six had `check_failures=0`.

| | Small network | A million saved releases | Ratio of medians |
|---|---|---|---|
| First-time p50, ms | 65.2, 62.9, 68.9, 60.2, 66.0, 70.4 | 110.8, 97.9, 83.5, 122.5, 113.6, 112.6 | 1.70 |
| First-time p99, ms | 108.4, 104.9, 121.0, 99.1, 108.0, 118.8 | 300.6, 242.1, 200.5, 348.0, 288.7, 372.2 | 2.72 |
| First-time maximum, ms | 151.7, 197.0, 146.4, 556.4, 135.0, 164.0 | 366.0, 293.8, 258.3, 475.5, 384.2, 495.8 | 2.38 |
| Coordinator's CPU time per release, ms | 11.0, 10.7, 12.2, 10.2, 11.5, 13.0 | 13.9, 13.2, 12.1, 14.9, 14.3, 13.5 | 1.22 |
| Of that, the leader's event loop, ms | 2.86, 2.77, 3.11, 2.52, 2.86, 3.24 | 3.40, 3.26, 2.93, 3.65, 3.51, 3.36 | 1.18 |
| All sites' CPU time per release, ms | 8.77, 8.18, 9.55, 7.33, 8.61, 9.60 | 14.5, 13.7, 12.5, 15.5, 14.9, 14.5 | 1.67 |
| Old repeat p50, ms | 6.32, 4.62, 5.27, 5.18, 5.88, 6.43 | 7.29, 7.30, 5.49, 8.54, 6.62, 5.77 | 1.25 |
| Old repeat p99, ms | 18.1, 9.65, 15.1, 14.4, 17.4, 13.8 | 18.6, 22.2, 27.0, 19.7, 18.9, 14.4 | 1.31 |
| Coordinator leader's memory, MB | 199.7, 179.2, 198.5, 211.1, 178.8, 202.0 | 227.3, 225.2, 242.5, 269.7, 236.6, 233.7 | 1.18 |
| Site leader's memory, MB | 79.4, 72.9, 76.9, 78.0, 88.7, 85.8 | 101.4, 92.3, 93.3, 90.2, 94.7, 93.8 | 1.19 |
| Restart of a coordinator follower, s | 1.52, 1.31, 1.36, 1.15, 1.93, 1.88 | 2.27, 1.56, 1.43, 1.79, 1.76, 2.65 | 1.23 |
| Restart of a site follower, s | 1.13, 0.87, 0.98, 1.01, 1.11, 1.08 | 1.21, 1.40, 0.82, 1.22, 1.02, 1.39 | 1.16 |

**Wrong guess:** that the index's verification was the main cause, so that the chain would bring the ratio near the
target. The leader's loop is now at half of a core, and the p99 ratio is no better than it was at 200,000 releases.

The largest difference in CPU time is at the sites: 5.8 ms per release. Their nine scrubbers are limited to 2% of a
core each, which is 1.2 ms of that. The profile at 200,000 releases suggests lookups of new draws and checkpoints for
the rest, but this size was not profiled. The preparatory run, 230 s after its start, had a p50 of 70.4 ms and a p99 of
104.1 ms over 300 requests. So the slowdown may be limited to the time after a restart, or may need a longer load to
appear. A run of several minutes would tell those apart.
