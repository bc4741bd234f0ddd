# Lookups after a restart

## Problem

With a million saved releases, a restarted network's p99 was 2.7 times a new one's, and the target is 1.2
([record-comparison.md](record-comparison.md)). The cause was unknown.

**Wrong guess:** that `Overlay.scan` still dominated, as it did in 0.7.0. At 2b6dc6ad the comparison takes 1 to 2% of an
event loop. Timers around single functions, in a restarted network of one site and 300,000 releases at 100 a second on a
busy machine, showed the cost elsewhere:

| Per release, on the event loop | New network | 300,000 releases | With changes 1 to 3 |
|---|---|---|---|
| Queries for a key at the coordinator's leader | 0.09 | 8.1 | 1.1 |
| Their time, µs; the longest, ms | 3; 0.6 | 686; 110 | 239; 22 |
| Queries for a key at the site's leader | 0.001 | 5.2 | 2.0 |

A boot evicts the database from the page cache, so that it reads what the disk has. The filter of absent keys then grew
by two keys per row written, which at 14 releases a second takes hours. Until then each new key cost a read of two cold
B-trees, on the event loop.

## Changes

1. **The disk thread completes the filter while it has no job.** That also brings both B-trees into the page cache, for
   the checkpoints. It takes 2.7 µs of CPU time per key. The same thread writes the checkpoints, so no two threads set
   bits, which in Python could lose one.
2. **The filter doubles, from 2 to 16 MiB,** by repeating its bytes, so it needs no second scan. The coordinator has 6.7
   random keys per release, which saturated 2 MiB at a million releases.
3. **The disk thread reads the comparison's next range ahead.** In a range of random keys each record is in another
   block. The values are cached by key and revision, which determine them, so the digest is the same. At a site with a
   million releases, on an overloaded machine, a range took the loop 177 ms cold, 11.7 ms warm and 1.0 ms prefetched
   (medians of 20). It costs a second listing of the range's keys, off the loop.
4. **A bucket of digests no longer enters `key_pages`.** The site's remaining queries in the table came from this: 95 of
   its 256 buckets of draws had exceeded 512 keys before they were first indexed, and a paged prefix bypasses the filter.
   The benchmark's large checkpoints make that more likely than it is in a network. Prefixes that an earlier version
   paged stay so.

## Result

Commit 211b3713 on a quiet AMD EPYC with 32 cores, one site, alternating, directly after each start:

```sh
python -m benchmarks history DIR --sites 1 --releases 1000 200000 --phases latency --rounds 3 --rate 150 --seconds 10
```

| | 1,000 releases | 200,000 | Ratio of medians |
|---|---|---|---|
| p50, ms | 50.3, 51.3, 53.8 | 56.1, 58.9, 60.8 | 1.15 |
| p99, ms | 77.6, 85.2, 539.9 | 93.5, 92.9, 99.9 | 1.10 |
| The leader's loop per release, ms | 2.29, 2.35, 2.37 | 2.55, 2.69, 2.83 | 1.14 |
| The site's CPU time per release, ms | 2.59, 2.63, 2.68 | 3.29, 3.34, 3.64 | 1.27 |

Every run had a maximum of about 550 ms, which one p99 reached. Without that run, the p99 ratio is 1.15. The parent
commit did not run beside these, and **a network with a million releases was not measured again.**

## The database alone, at 500 releases a second

`python -m benchmarks.history_records DIR --role coordinator --releases N`, one run each on a busy machine, in intervals
of 15 s:

| | New | A million: the first interval | The next three |
|---|---|---|---|
| Delay of the loop: p99, ms | 4.6, 9.0 | **894** | 10.7, 12.3, 8.3 |
| The disk thread's CPU time per release, µs | 135, 242 | 1,845 | 1,129, 494, 415 |
| Share of the time in a checkpoint | 0.09, 0.13 | 0.24 | 0.35, 0.34, 0.29 |
| Written per release, KB, without the log | 33, 39 | 74 | 123, 137, 113 |

A second run with a million releases lasted 5 minutes, while other work raised the machine's load average from 45 to
145. Its first interval had a p99 of 140 ms, and the next three 6.5 to 8.5. By the end the p99 was 211 ms, checkpoints
ran all the time, and up to 32 MB of records waited, against the 64 at which a replica pauses. The bytes written per
release showed no trend, and memory stayed between 115 and 134 MB. So the slowdown probably came from the other work,
but no quiet run confirms that.

An earlier attempt at 5 minutes, and the runs with a site's records, shared their cores with the fault tests and fell
behind, even on a new database, so their times say nothing. They wrote 3 to 4 KB per release at a new site, and up to
22 KB at a million.

## What stands in the way

- **The first 20 s after a boot with a million releases.** The filter is incomplete and the B-trees are cold, so at 500 a
  second the coordinator's loop falls 0.14 to 0.9 s behind. A stored filter would end that, but a stale one charges a draw twice,
  so it must be part of the checkpoint's transaction. That was not built.
- **The coordinator writes about 120 KB per release at that size,** or 60 MB a second. Nearly every random key dirties a
  page of each B-tree, which is written to the WAL and then to the file. Only sorted runs would avoid it
  ([history.md](history.md#deferred-indexing)).
- The scrub's first pass still takes 2% of a core per replica.
