# Fewer passes over a document, and assembly during low load

## Problem

The 20,000-cell histogram is the slowest shape, and a count spends a fifth of its time after the last
sealed reply. The aims were to halve the histogram's extra time over a count, and to cut a count's
tail and the coordinators' CPU time. **The first aim was missed, and a count's tail barely moved.**

Every figure is from a busy 32-core virtual machine, with 40 sites of 3 replicas and 1,000 to 2,000
rows. The client accepts Zstandard and its decompression is included, so the histogram's extra time
was about 34 ms here, not the 53 of [release-latency.md](release-latency.md).

## Result

Median ms of 30 histograms and 44 counts a run, in three alternating runs. The versions differ only
in the changes below and in [signature tables](signatures.md). **"After" includes three designs that were
[removed](#removed-designs) before any release**, so it overstates the gain in assembly and in CPU time.

| | Histogram, before | After | Count, before | After |
|---|---|---|---|---|
| Prepare round | 18.9, 16.8, 20.1 | 20.7, 20.7, 18.0 | 11.9, 11.9, 11.4 | 11.3, 12.3, 10.9 |
| Commit round | 12.2, 12.0, 12.3 | 12.8, 12.3, 11.9 | 8.4, 8.5, 7.5 | 8.2, 9.1, 8.0 |
| Assembly | 15.2, 17.2, 16.0 | 9.9, 10.7, 10.2 | 2.6, 2.8, 2.7 | 2.5, 2.5, 2.5 |
| Publication | 6.9, 6.8, 6.3 | 6.7, 6.8, 6.2 | 2.1, 2.2, 2.2 | 2.0, 2.1, 2.0 |
| Delivery | 5.9, 6.2, 6.0 | 5.7, 5.1, 5.2 | 2.1, 2.1, 2.2 | 2.0, 2.0, 2.0 |
| From the last reply on | 29.3, 30.6, 28.8 | 23.0, 23.6, 21.5 | 6.7, 7.1, 7.1 | 6.3, 6.5, 6.4 |
| Total | 67.7, 66.2, 68.6 | 63.4, 64.6, 61.2 | 33.1, 34.3, 32.2 | 31.5, 33.8, 31.1 |

Those runs still prefaulted on the event loop (see below). In an earlier, noisier set of three, the
histogram's prepare round was 3 to 8 ms longer after than before, and its total was no better.

At 165 releases a second of mixed traffic, the three coordinators took 11.2, 10.4 and 10.5 ms of CPU
per release instead of 16.1, 16.1 and 16.0. Workers account for all of it: 2.4 to 2.6 ms on the leader
instead of 7.5 to 7.8, which includes starting 9 or 10 more processes within a run of 5 s. The price is
a p50 of 160, 129 and 124 ms instead of 111, 119 and 116, since a batch returns together. The leader's
memory was 103 to 117 MB instead of 98 to 105.

## Each change alone

| Change | Gain |
|---|---|
| 32-bit values are rendered without widening | 1.3 to 0.8 ms of CPU |
| Tasks of 20 sites, so 2 threads hash at 40 sites | 15 ms with 1 thread, 10 with 2, and no better with 3 |
| Each helper thread has cores of its own | 0.3 ms. In one trial without it, five threads shared one core: 21.6 against 3.4 ms |
| Widening 4 sites at a time | 2,450 to 1,700 page faults in a trimmed heap, together with the removed checksum |
| Assembly in the replica's process, with at most 4 open requests | Count: 3.3 to 2.5 ms. Histogram: between 1.5 ms faster and, after a trim, 1.1 ms slower |
| Prefaulting the heap during the site rounds | After a trim, publication takes 6.9 ms instead of 10.5. Otherwise nothing |
| The small assemblies of one loop iteration go to one worker | In bursts of 8 counts: 2.7 to 1.8 ms of worker CPU each, and 0.25 to 0.19 of the loop's. The last one returns 9 ms later |
| The pool grows only for a job that has waited 30 ms | With the batches, 2 workers instead of 11 or 12. A start takes about 400 ms. Not timed alone |

The histogram stays in the replica's process although that gains little, because at low load a worker
has assembled nothing: it would first fault in its memory.

## Removed designs

Each replaced a maintained library with code of the project's own, in cryptography or in the stored
form of a document that has been paid for. A hospital would have had to audit that code.

| Design | Commits | Its gain at 40 sites | Why it was removed |
|---|---|---|---|
| [Ed25519 with a table per key](signatures.md), `_curve.c` | `89a584f` | 2.3 ms of CPU per release | Unaudited field arithmetic, and a second verifier beside the analyst's |
| [Counter mode, with the tag checked only after a signature fails](seal.md) | `1ecebb3` | Opening 20,000 cells: 4.5 to 1.7 ms of CPU | It bypassed authenticated decryption |
| Zstandard blocks without matches, and their checksum, `_blocks.c` | `b921ab1`, `c37a8c9` | Compressing 20,000 cells: about 10 to 5 ms of CPU. The client's decompression: 2.7 to 1.7 ms | An encoder bug would store a charged document that nobody can read. It served one shape, and its output was up to a third larger |

`assemble_document` with 8 threads, alternating in one process on 16 shared cores. Median ms, with CPU
time in parentheses:

| Document, sites | 0.2.0 | With the three, `3a5073c` | Without them |
|---|---|---|---|
| Count, 40 | 2.0 (5.5) | 2.1 (2.1) | 2.8 (5.3) |
| Baseline table, 40 | 3.9 (8.1) | 3.7 (3.7) | 4.5 (7.0) |
| 20,000 cells, 40 | 10.6 (38) | 7.8 (19) | 10.6 (35) |
| The same, on a busier machine | 20.4 (32) | 11.7 (17) | 23.0 (32) |

### Huffman coding without matches

The library spends most of its time on accidental matches, and its binding cannot disable the search
and keep the Huffman stage. `_blocks.c` wrote blocks of literals alone. The pooled array repeats its
keys, so it still went through the library. The result was one ordinary frame, which every version reads.

| 800,000 values, KB | Library | Huffman alone |
|---|---|---|
| Empty cells, σ = 1 | 376 | 503 |
| Empty cells, σ = 3 | 573 | 653 |
| About 5 rows a cell, σ = 3 | 659 | 684 |
| About 100 rows a cell, σ = 3 | 899 | 896 |

Only one fragment of a frame could come from the library, since a second would assume a fresh history of
offsets. So a large document of several statistics kept the library's threads.

## The remaining changes, measured again

With the libraries restored, at 40 sites, alternating in one process on a machine that was 40 to 85% busy.

**Batches no longer save worker time**, since libsodium has no tables to keep warm. The limit of 384 KiB
had become 55 ms of work, so it is now 96 KiB. Bursts of 8 counts on 4 single-threaded workers, in ms per
document:

| Batch limit | Mean latency | Worker CPU | Event loop CPU |
|---|---|---|---|
| No batches | 10.7 | 4.6 | 0.22 |
| **96 KiB** | 14.7 | 4.4 | 0.16 |
| 384 KiB | 38.2 | 4.4 | 0.11 |

**Prefaulting still gains.** After a trim, 20,000 cells took 41 ms in a worker, 37 in the replica's
process, and 24 there after prefaulting. It populates the whole heap, though: with a fragmented one of
400 MB, a call for 6 MB raised resident memory from 118 to 508 MB, so it is now bounded at 128 MiB.
Filling 1 MiB buffers on a thread instead works in a fresh heap (67 page faults instead of 1,430), but
not in a fragmented one (3,500 either way, against 6).

**The threads' affinity is a trade-off.** A count takes 3.9 ms instead of 5.2, but 20,000 cells took 31 ms
instead of 25. In another run they took 3.8 instead of 4.3, and 23 instead of 21. Counts are far more frequent.

**The bytes are unchanged.** 700 random releases of 1 to 200 sites and 1 to 50 statistics, with extreme
values and both reply widths, gave the documents of 0.2.0 on 1 and 8 threads, in a worker, in a batch and
through a follower. So did the 508 that were within the limits of the replica's own process.

## What failed

| Tried | Result |
|---|---|
| 4 hashing threads | 17 to 18 ms, against 20 on one thread. They slept 125 times on the GIL, with almost no run-queue delay |
| Prefaulting by filling buffers on the event loop (`a667f2d`) | It added about 1 ms to the prepare round. Now a thread calls `MADV_POPULATE_WRITE` |
| Sending the appends before the leader's own log write | No change in publication |
| A count's signatures, with tables, on 2, 3 or 4 threads | 0.3 ms faster on 2, and no more on 3 or 4. Not kept |
| A dummy assembly shortly before, to warm the caches | 0.2 ms. Not kept |
| The sampler in 64-bit arithmetic | 17% faster, or 0.2 ms a site, but the Gaussian needs 128 bits in general. Branch-free trials added nothing to that |
| Four other forms of the field multiplication | At best 6% faster |

Wrong guess: that BBR's pacing delayed a large entry. On loopback, 1 MB took about 1 ms, and 0.7 with CUBIC.

Not built: noise during the scan, since at full size that round is bound by CPU. Passing replies to a
worker as they arrive, since the loop is already 2.4 ms behind when the last one leaves its site.

## What bounds it

Measured with the three removed designs.

- **Assembly, 10 ms:** 1.9 to open, then about 5.4 for SHA-256 of 6.4 MB, which the signature format
  fixes and the GIL keeps on 2 threads, 0.7 to verify, and thread wake-ups.
- **Publication, 6.5 ms:** 3 to encode, encrypt and deliver the entry, and 2 to 5 for three replicas
  that sync it on one disk.
- **Delivery, 5 ms:** 1.6 until a follower applies the entry, 1.5 to send it, and 2.3 to decompress it.
- **The rounds, 12 ms more than a count's:** 1.8 ms of sampling and 0.75 of entry encoding at each of
  40 sites on the same cores, and 3.2 MB of replies through one event loop.
- **A count's assembly** is 1.3 ms with warm caches, half of it curve arithmetic, and 2 to 2.5 cold.
