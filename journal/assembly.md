# From sealed replies to the client

This entry ends with version 0.2.0. [assembly-overlap.md](assembly-overlap.md) has what followed: assembly
outside the workers, batches, and a compressor that was removed again.

## Problem

The 20,000-cell histogram is 1% of the traffic. It took 135 to 178 ms at 40 sites, with a scan of
6 ms, and 1.2 s at 200 sites on separate machines, where it set the p99. Of those 1.2 s, assembly was
468 ms, replication 116 ms and the response 146 ms. There, one TCP stream moved 66 to 120 MB/s, and
touching fresh memory cost 4 ms per MB. Assembling a count took 4.3 of its 28 ms.

"Quiet" figures are alternating runs on a quiet 32-core virtual machine, three of each version.
"Busy" figures are from the same type of machine beside other work.

## Roofline

CPU time on one thread for 20,000 counts, per site, with 32-bit replies (busy):

| Step | µs | Can it run without the GIL? |
|---|---|---|
| Socket to the worker, 80 KB | 40 | It is one stream |
| AES-SIV, 80 KB | 85 | One site per call |
| SHA-256 of the 160 KB of int64, which the signature format fixes | 85 to 120 | One site per call |
| Ed25519 | 50 to 70 | All sites in one call |
| Rendering 65 KB | 55 | 12 sites per call |
| Zstandard | 200 to 280 | Yes, but a job has at least 512 KiB: 2 to 3 ms |

That is about 23 ms at 40 sites. The stages depend on each other: the document starts with every
signature, and those are inside the ciphertexts. With any number of cores the socket (1.6 ms),
opening on 3 threads (1.2), rendering (2.2) and the last compression job (2.5) leave 7.5 ms.

A count has 1.0 ms of serial Python (25 µs a site: three hashes and a cipher's key schedule), 0.3 ms
of starting threads, 0.35 ms of signatures on 8 threads, and 0.6 ms to and from the worker.

## Result

`python -m benchmarks.assembly`, quiet, in ms: the range of three runs' medians. The benchmark's
values are now mostly small, as in real histograms, and both versions got the same ones.

| Document, sites | `697748b`, 4 threads | `52d95f2`, 8 threads | The same on 1 thread: before | After |
|---|---|---|---|---|
| Count, 40 | 4.3 to 4.9 | 2.4 to 2.6 | 4.2 to 5.9 | 4.1 to 5.8 |
| Baseline table, 40 | 10.8 to 11.9 | 3.9 to 4.9 | 8.6 to 12.8 | 6.3 to 9.1 |
| 20,000 cells, 40 | 25 to 28 | 16.5 to 17.9 | 36 to 48 | 31 to 34 |
| Count, 200 | 15.6 to 16.0 | 6.2 to 8.6 | 17 to 28 | 17 to 25 |
| Baseline table, 200 | 21 to 29 | 11.7 to 12.5 | 28 to 39 | 20 to 30 |
| 20,000 cells, 200 | 128 to 141 | 52 to 55 | 202 to 215 | 110 to 138 |

A later quiet comparison, of `1196bd5` at 40 sites, gave 2.2 to 2.4, 3.5 to 4.1 and 15.3 to 17.7 ms.
So compression during rendering, which it includes, showed no gain beyond the noise there.

End to end, with 40 sites of 3 replicas and 3,000 rows, and only large histograms (quiet; 15 requests
a run), p50 fell from 101, 94 and 96 ms to 78, 80 and 85. That includes the period's changes to sites
and Raft, and the client's decompression. The maximum stayed near 190 ms. The likely cause is this
traffic: round trips are timed on small calls only, so a lost call waits for the initial 100 ms timeout.

The aims at 40 sites are missed: 1.5 ms for a count, and for 20,000 cells 10 ms, or 60 ms end to end.
A count's CPU time did not fall: it is mostly libsodium's.

## Each change alone (busy)

| Change | Gain |
|---|---|
| 32-bit replies | Half the bytes on the wire. Assembly 16.7 and 18.5 to 14.2 and 16.0 ms at 40 sites; 50 and 56 to 34 and 41 at 200 |
| Signatures on native threads, during rendering | Count: 4.4 to 2.8 ms, for 1.6 ms more CPU time. Baseline table: 8.4 to 5.5 |
| One native call renders a group of sites, with a table of small integers | Rendering 20,000 cells at 40 sites: 5.1 to 3.2 ms, on different values |
| 3 Python threads instead of 8, and hashing during rendering | 27 to 14.5 ms at 40 sites; 91 to 43 at 200 |
| No 64-bit matrix, kept plaintexts or joined text; a worker retains 128 MB | No change in time here. At 200 sites, with the changes above: 16,000 to 200 page faults a job, and a peak of 186 to 120 MB |
| A heavy job goes to the worker that has run the largest job | Not measured. A cold worker took 950 ms on the separate machines |
| Filters are not decoded, and the network's ids are cached | Count: 2.5 to 2.0 ms. Baseline table: 6.1 to 4.1. The runs did not alternate |
| Callbacks instead of a task per worker, and a cached roster | 0.1 ms of latency, and 0.1 ms of the event loop's time |
| Compression during rendering | 13.5 to 12.0 ms at 40 sites; 36 to 31.5 at 200 |
| `Content-Encoding: zstd` | 2.65 to 0.60 MB. A repeat on loopback: 9.1 to 6.5 ms, with the client's decompression |

## 32-bit replies

A reply's size must not depend on records, and a site does not store a draw's width. So the
coordinator asks for 32 bits, and the site truncates without looking at the values. A cheating
coordinator gains nothing by asking for it on sums. The signature still covers the 64-bit values, so a
truncated one cannot be published. An honest coordinator asks only if every statistic holds counts
and epsilon is at least 10⁻⁶; a store has at most 10⁹ rows, so those always fit.

A first version asked again in 64 bits after any failure. The simulator rejected it, because one
release then had two replies, and the case cannot occur. Its cheating coordinator still asks for both
widths, so the model now requires one reply per width, and that each opens to the same draw.

Sites and coordinators of 0.1.0 were each run against this version, on a large histogram. By reading:
a 0.1.0 follower cannot open narrow replies, and the leader then assembles the document itself.

16 bits with a fixed table of exceptions would take 48 KB instead of 80. Whether it overflows depends
on the row count, so a large site would need a third round. Not built.

## Threads

Wrong guess: that Python threads would scale once each call released the GIL for 80 µs or more. They
do in a sustained loop (4 threads, 3.4 times the work). In one assembly, 8 threads that each took the
GIL four times per site ran no faster than one. A trace showed why: a woken thread started 0.5 to 1 ms
later, often on its waker's core. A 6 µs NumPy copy, which releases the GIL, took 105 µs on 4 threads.

So the signature checks ran on threads that never took the GIL, and called libsodium through an address
from PyNaCl's private binding. The [public API on 3 threads](signatures.md) has replaced them. Hashing has
no such address that every Python build exports, and stays on at most 3 threads.

| Tried | Result |
|---|---|
| Helpers that start each other, so that the caller starts only 2 | Count: 2.46 ms against 2.04 |
| 10 signatures per thread instead of 5 | 2.46 ms against 1.95 |
| Small documents on the event loop, `53d7fbc` | 0.7 ms faster. It stalls the loop for 2 ms, and up to 1.5 ms more per new privacy parameter. Removed, and [brought back](assembly-overlap.md) with both stalls shortened |

## The stored form

Wrong guess: that digits compress quickly because they have few matches. That holds for the old
benchmark's values. Real cells are mostly one or two characters, match often, and took 11 ms at 40 sites.

| Option, for 2.6 MB | Time, ms | Size, KB |
|---|---|---|
| **Level 1, hash log 10** | 8.5 to 11.3 | 627 |
| Hash log 6 | 10.6 | 704 |
| Level −5 | 6.8 | 714 |
| Target length 32, which also disables the Huffman stage | 4.2 | 1,659 |
| Byte planes of the int32 values, instead of text | 9.2 | 812 |

The stored form is unchanged. Packed integers that are rendered on each read would save perhaps 10 ms
at 40 sites (estimate), but need a new format, and could not be sent to a client as they are.
Independent frames per thread were rejected too: 0.1.0 reads the first frame and ignores the rest.

## Replication

A document of 630 KB takes 8 ms from assembly to its entry being applied (busy): 3.4 to encode,
encrypt and deliver it, 1.3 to decode it, and 2.2 to write and sync it.

Wrong guess: that bandwidth bounds a larger one, so that pipelining its parts would not help. At 200
sites on separate machines and 100 releases a second, a 4.2 MB document took 120 to 190 ms, and a
small one 24 to 32: each of its 4 or 5 steps waited for busy event loops. Now 4 parts are in flight.
The `Publish` entry still waits for all of them, since a deposed leader can forward it after its parts
were truncated. On an otherwise idle network no gain was shown: 6 MB took 40 and 62 ms before, and 45
and 40 after (busy). The gain under load was not measured alone.

## What remains at 200 sites

In those runs, before the parts were pipelined and compression overlapped rendering, the large
histogram took 730 to 860 ms, against an aim of 400. The two site rounds and their batch intervals
took about 250 ms, as for a count. From the last reply until the leader had the document took 180 to
230 ms, with 4 MB over one stream and a follower that assembles 50 other documents a second.
