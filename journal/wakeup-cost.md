# The fixed cost of a wake-up, in 0.8.0

## Problem

At 14 releases a second, the reference network's 120 site replicas spent 710 ms of CPU time per release, for 74 ms
of scans. Earlier work ([write-roofline.md](write-roofline.md), [site-overhead.md](site-overhead.md)) had found a flat
profile, and had guessed at cold caches.

## Counts

Four sites of three replicas, 14 releases a second, round trips of 20, 50 and 80 ms, on 4 cores of a busy virtual
machine (`2b6dc6ad`). A wrapper logged each flush's inputs and outputs, and the loop's CPU time since the previous one.

| One site's three loops, by input | Flushes a second | ms a second | µs each |
|---|---|---|---|
| Leader: a call, or a finished scan | 41 | 34 | 830 |
| Leader: an acknowledgement that commits | 28 | 23 | 830 |
| Follower: an append; its sync | 28; 35 | 11; 9 | 385; 270 |
| Leader: its own sync | 22 | 4 | 190 |
| A call's copy: at the follower; at the leader; its reply | 35; 26; 36 | 16; 8; 12 | 470; 300; 350 |
| Heartbeats, probes and keepalives, with the followers' applying | 42 | 24 | |
| Comparison of records | 11 | 17 | |
| All | 316 | 169 | 535 |

The site's other threads add 22 ms. It has 690 context switches a second, of which the log threads have 225. The
coordinator's leader has 351 flushes and 173 ms, and each follower 197 and 90. An idle site has 61 context switches a
second. The runtime and consensus run 80 Python calls and 2,400 bytecodes per flush. Of all CPU time, the interpreter has 60%,
the kernel 21%, OpenSSL 4% and uvloop 4%.

## The limit is memory latency

`perf` gave 0.3% to `__errno_location`, which has three instructions. So a C program followed a chain of 200 cache
lines after each sleep of 8 ms:

| The lines lie in | ns per line, median |
|---|---|
| 64 KiB | 221 |
| 24 MiB of small pages | 711 |
| 24 MiB of huge pages | 389 |

Pinning changed none of these. Nothing stays cached across a sleep, and the first touch of a page costs twice the
line itself. So a wake-up's time follows the distinct lines and pages that it touches, and hardly its instructions.

## Kept

Each variant ran at the same time as its parent, as two new networks of three or four sites on the same 4 cores, for 24 s
with the values checked. The machine's load differed between runs, so only a column's pairs compare. CPU time per release, in ms:

| | Sites | Coordinator's leader loop |
|---|---|---|
| Before, at 14 a second | 52.0, 56.2 | 14.0, 15.0 |
| **No consensus step after only application messages** | 50.2, 55.5 | 14.3, 14.9 |
| Before, at 14 a second | 34.2, 32.4, 39.5 | 9.6, 9.1, 11.4 |
| **The startup heap in huge pages** | 31.7, 30.5, 35.9 | 8.7, 8.5, 10.1 |
| Before, at 2 a second | 123, 128, 117 | 33.3, 34.6, 29.6 |
| **Cheaper polling** | 117, 119, 113 | 29.4, 31.9, 31.2 |
| `69b995e1`, at 14 a second | 53.0, 58.7, 33.3 | 14.9, 15.9, 9.3 |
| **With all three** | 46.1, 49.7, 29.4 | 12.6, 13.5, 8.5 |

The p50 was 238, 267 and 200 ms before all three, and 233, 254 and 200 with them. The first change has only two runs, and
its gain alone is within their spread.

**The flush** (`consensus/replica.py`) skips Raft, the choice of leader and checkpoints, unless an input, a proposal
or a deadline needs them. That covers a third of a site's flushes, and at the coordinator's leader a share that grows with the
sites. A follower also starts its sync before it applies earlier entries. The TLS layer makes no views of small messages, which
took about 6% off a warm message and its reply in a prototype (37.6 to 41.3 µs against 33.1 to 39.4, over 80 connections).
These three were not timed apart on a network. **Wrong guess:** that skipping 40% of a flush's bytecodes would save as much of its
time. Probably the next full flush then finds those lines colder.

**Huge pages** (`runtime/_huge_pages.c`). [replicated-write.md](replicated-write.md) had found no gain from
`MADV_COLLAPSE`. Python's arenas of 1 MiB lie between the libraries, so it had reached only a third of them. They now come from
one region. A site replica grows by 1 MB. A coordinator replica grows by 22 MB, because it no longer shares
these pages with its fork server. `MADV_HUGEPAGE` gained nothing there, since each write after the fork splits its page.

**Polling.** A reading of the sensors fell from 440 to 480 µs to 310 to 340, cold: uvloop had created a socket object for each
`TCP_INFO`, and every sleeping thread's times were parsed. A store is searched for a migration's leftovers once, in place of every
2 s, and abandoned stores every 10 s. A store's verification keeps its 2 s.

## Not kept

| Option | Result |
|---|---|
| A private copy of `libpython`'s and `libcrypto`'s code in huge pages | It undid the heap's gain: 33.2 ms against 30.3, and 33.6 with neither. Shared code is probably still in the L3 cache from another replica. |
| A timeslice of 0.1 ms for the log thread | `replicated_write` beside bursts of hashing threads, on 4 cores. With 5 groups, the p50 was 3.7 and 2.8 ms against 4.4 and 4.0. With 7, it was 10.8, 10.6 and 14.1 against 11.9, 15.6 and 13.9. That is within the spread. |
| Also 0.3 ms for the loop | 4.2 and 3.4 ms; 14.4, 13.4 and 11.0. It completed 4 to 27% more of the writes on schedule than the default, so it deserves a run on separate machines. The scan threads would have to undo it. |

These were not built. Their gains are estimates from the counts above.

| Option | Gain | Why not |
|---|---|---|
| No separate commit index to a coordinator's followers, unless one waits | 10% of a follower, and under 1% of the leader at 40 sites | Followers answer long-polls from their own state, so the application would have to mark its entries. |
| The leader is not woken for its own sync | 1% | The witness write would then follow the acknowledgement, on the commit path. |
| A `timerfd` for the watchdog | 20 context switches a second per leader, and 1% | Moving the timer costs most of what its wake-ups do. |
| Idle heartbeats without acknowledgements | A third of an idle site's wake-ups | A group with a release every 3 s is never idle. A leader would also choose a successor from older evidence. |
| Native framing around the TLS layer | 4% | Of a warm message's 44 µs, the kernel has 37%, OpenSSL 27% and the interpreter 26%. |
| A sync without the inode's write | One of its three disk operations | Without a journal, ext4 writes the modification time in every `fdatasync`, and a program cannot disable that. |

## What stands in the way

The aim was to remove most of the fixed cost, and **a site's CPU time fell by only 12 to 15%**. No message or sync was removed.

A site's loops still wake 22 times per release at 14 a second. Twelve are the two calls, the scan, and the two writes' appends,
syncs and acknowledgements. Seven are the copies of calls, which hide lost packets and let a new leader resume without a round
trip ([call-copies.md](call-copies.md)). Three are the heartbeats, probes and keepalives that set the time of a failover. Each costs at least
130 µs, for a probe that is only stored, and an echo over TLS with no other code costs 240 ([transport.md](transport.md)).

About 1 ms of a replicated write is this code, so the five on a release's path hold about 5 of the 77 ms by which its p50 exceeded two round
trips. Lower costs need fewer, larger batches, or a compiled consensus core.
