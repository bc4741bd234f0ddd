# Where a large release spends its time after the votes

## Problem

On the reference network, 0.4.0 took 383 ms at p50 for 20,000 cells, against 241 for all requests. Assembly
also cost 95 ms of CPU time per release at 1,000 sites. [packing.md](packing.md) has the largest change.

## Traces

Medians in ms, from timestamps around each stage, with one run per column. The first column has 40 sites of
one replica on a busy machine. The others are from the reference network at 8 requests a second, at `3da868d`,
which has every change below except the restart of BBR. That run had 16 large histograms.

| Stage | 0.4.0, 20,000 cells, one machine | Light | 20,000 cells | Its bound for 20,000 cells |
|---|---|---|---|---|
| Prepare round | 32 | 96 | 110 | 80, and the scan |
| Commit round | 14 | 89 | 96 | 80, a replicated write, and 3 for the far zone's replies |
| To a worker and back | 4 | 1.4 | 3 | |
| Opening | 5.5 | 0.8 | 2.4 | 1.4 of AES-SIV |
| Verifying, rendering and compressing | 13 | 3.1 | 10.5 | About 4: 28 ms of CPU time on 8 cores |
| Log | 9 | 3.7 | 14 | Two copies of about 0.9 MB on the leader's link |
| Reading the body | 8.5 | 0.3 | 20 | 14: seven round trips of slow start |
| Parsing | 17 | 0.5 | 1.7 | |
| Total | 120 | 224 | 297 | |

## Each change alone

| Change | Gain, on a busy machine |
|---|---|
| The client finds the ends of `sites` and `pooled` by byte search | Parsing: 8 to 12 ms became 1.2 at 40 sites, and 36 to 55 became 6 to 8 at 200. The decoder only skipped those numbers, but with the GIL held. |
| The client decompresses while it reads | Up to the 4 ms that decompression takes, or 18 at 200 sites. Not measured alone. |
| Unpacking on threads, no 32-bit paths, and a hash table of 64 entries for Zstandard | Assembly: 16 to 20 ms became 9 to 12 at 40 sites, and 46 became 31 to 33 at 200. The table alone: 12.7 to 8.6 ms of CPU time, for 1.5% more bytes. |
| BBR restarts before a document is sent | 215 ms became 19, on a connection older than 10 s |

Two of the 16 traced bodies took 211 and 215 ms. The cause was the
[probe of the round trip](congestion-control.md) that the sites' connections already avoid: after 10 s without a
new minimum, the next acknowledgement starts 200 ms with a window of four segments. An analyst who pauses between
requests meets it every time, and a benchmark that opens new connections seldom does. Plain TCP through a 2 ms delay
reproduced it: after 11 to 18 s of silence, 800 KB took 212 to 217 ms on 12 connections, and 16 to 22 ms on 12
with a restart. The first reproduction failed, because it sent a small header 3 ms before the body.

## 200 sites

One run of 60 s at 100 releases a second, with five coordinator replicas, 2 billion rows and the Python client,
rotated through three variants every 8 s. Each cell is p50 and p90 in ms. The answers were not checked.

| Variant | Large releases | From the last reply to the leader's document | Log | Total | Other releases, total |
|---|---|---|---|---|---|
| A follower assembles (0.4.0's rule) | 20 | 178, 305 | 129, 178 | 960, 1,085 | 429, 559 |
| The same, logged in parts of 256 KB instead of 1 MB | 17 | 165, 249 | 172, 222 | 986, 1,188 | 454, 593 |
| **The leader assembles large releases** | 19 | 59, 71 | 120, 167 | 761, 911 | 447, 591 |

**Wrong guess:** that the leader's link is the limit. A document of about 4 MB took about 120 ms on every hop, to
one machine or to four at once, so the limit here is about 35 MB/s per path, and hops are what count. Smaller
parts were meant to let light entries pass. They cut the p99 of those entries' log write from 96 to 54 ms, but
not their total.

So the leader now assembles a release of over 10,000 values per site. It still delegates above 256 sites or 100
active attempts, where its own link and event loop are scarce. Neither limit was measured.

**The bound** for this shape is a light release's 440 ms, 60 of assembly and two hops of 120. The target, a p99 of
500 ms, is out of reach on these links.

## Not built

**Logging the values, and rendering them where they are read.** The guess was that JSON wastes most of the stored
bytes. For one dense histogram, the document took 1,146 KB, and a Rice code of its values 889 KB. Predicting each
site from the totals gave 534 KB, but only because synthetic sites share one distribution. A count at 200 sites
takes 78 bytes per site, of which 64 are the signature. Every read would pay for rendering.

**Faster signature checks.** A light release at 1,000 sites took 113 ms of CPU time: 88 in libsodium, 12 to open
the replies (once per batch), 4 to hash, and 2 to render and compress. So Python is not the cost. One verification
took 56 µs with libsodium, 120 with OpenSSL and 38 with `ed25519-zebra`, whose rules accept signatures that an
analyst's check rejects. `awscrt` has no Ed25519 verification. A signature over the batch would not show that a
cheating site's other signatures are valid. That leaves [tables per key](signatures.md), which no dependency
offers. **The bound** is 56 to 90 µs per site and release: 6 to 9 cores at 1,000 sites and 100 releases a second,
and 2 to 4 cores at 40 sites and 1,000 a second.
