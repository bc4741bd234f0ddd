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

Each variant ran at the same time as its parent, as two networks of three sites on the same 4 cores, for 24 s with the
values checked. CPU time per release, in ms:

| | Sites | Coordinator's leader loop |
|---|---|---|
| Before | 52.0, 56.2 | 14.0, 15.0 |
| **No consensus step after only application messages** | 50.2, 55.5 | 14.3, 14.9 |
| Before | 34.2, 32.4, 39.5 | 9.6, 9.1, 11.4 |
| **The startup heap in huge pages** | 31.7, 30.5, 35.9 | 8.7, 8.5, 10.1 |

**The flush** (`consensus/replica.py`) skips Raft, the choice of leader and checkpoints, unless an input, a proposal
or a deadline needs them. That covers a third of a site's flushes, and at the coordinator's leader a share that grows with the
sites. A follower also starts its sync before it applies earlier entries. The TLS layer makes no views of small messages, which
took 6% off a warm message and its reply (37.6 to 35.9 µs over 80 connections, in four paired runs).

**Huge pages** (`runtime/_huge_pages.c`). [replicated-write.md](replicated-write.md) had found no gain from
`MADV_COLLAPSE`. Python's arenas of 1 MiB lie between the libraries, so it had reached only a third of them. They now come from
one region. A site replica grows by 1 MB. A coordinator replica grows by 22 MB, because it no longer shares
these pages with its fork server. `MADV_HUGEPAGE` gained nothing there, since each write after the fork splits its page.

## Not kept

| Option | Result |
|---|---|
| A private copy of `libpython`'s and `libcrypto`'s code in huge pages | It undid the heap's gain: 33.2 ms against 30.3, and 33.6 with neither. Shared code is probably still in the L3 cache from another replica. |
