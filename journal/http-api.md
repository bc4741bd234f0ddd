# Keeping the coordinator's event loop free

## Problem

One Python event loop runs Raft, the commit driver and the HTTP API. Anything slow on it delays
every release and, past the election timeout, costs a leader. Three things threaten it: CPU-bound
jobs, a flood of repeats, and thousands of waiting clients. All figures are from a 32-core machine
with a load average of 10 to 16 from other work, so they are noisy.

## Canonicalization: inline or in a worker

| Body | Bytes | CPU, best of 5 |
|---|---|---|
| One comparison | 85 | 0.11 ms |
| A typical cohort | 162 | 0.38 ms |
| 24 three-way disjunctions | 1,023 | 3.1 ms |
| 50 counts | 2,927 | 6.7 ms |
| 200 three-way disjunctions | 7,940 | 32 ms |
| 2,000 codes | 14,987 | 3.9 ms |

Size predicts cost poorly: the code list is twice the size of the 32 ms body and 8 times cheaper. It
does bound it, at about 4 µs a byte in these samples. The first guess, 4 KiB inline, would have let
one request hold the loop for about 15 ms. The limit is 1 KiB, and [32 KiB on an idle
loop](baseline-tables.md#changes). A thread was not tried, since it shares the GIL with the loop.

## The worker pool

`ProcessPoolExecutor` was rejected on its documented behaviour, without measuring: one dead worker
breaks the executor, and one queue puts a count behind a 20,000-cell assembly. The pool is ours:
fresh interpreters on a socket pair, which exit on EOF, and two queues, where heavy jobs never take
the last worker. Jobs wait in the shared queues, not at a starting worker, so growth delays nobody.

Starting on the first job alone puts an interpreter's start-up on a release, and again after each
failover. So a leader starts two workers once a dataset has a snapshot, and a follower once it sees
an attempt.

## Repeats

A repeat takes a read barrier, a cached canonical form and a cached document. The readers of one
loop iteration share a barrier. One replica saturates at 5,400 to 6,100 repeats a second. At an
offered 5,000 a second, a follower kept up (p50 5 ms, p99 61 ms) and the leader, in the same run,
did not (4,350 a second). A profile is flat: the largest items are aiohttp's socket write (14%), its
parser (10%) and its router (7%); our handler is about 15%. More would take another HTTP server or
more processes.

Wrong guess: that the cyclic collector mattered. With its first threshold at 20,000, four
alternating runs gave 103, 175, 129 and 194 µs a repeat, against 144, 109, 120 and 170 µs by
default. It stays at the default.

A repeat with a new idempotency key needs a log write, or a retry after a rotation would be charged:
8.2 ms against 2.2 ms through the client. A pinned request cannot change its snapshot, so the client
sends no key with it.

Later changes to repeats and to the read barrier are in [overload.md](overload.md).

## Long-polls

A long-poll is a future, a timer and a watcher; nothing polls. 3,000 cost 0.8% of a core and 37 MB.
A replica cut off from its quorum would never wake them, so one barrier every 0.5 s checks for that
while any exist, and ends them with 202.

The exact set of unanswered sites would let an analyst time each site's scan by polling with
`wait=0`. `waiting_for` therefore singles out a live site only after a round has stalled for 0.4 s,
and then from a sample taken once a second.

## A paused coordinator

Its kernel still accepts connections, so to a client it looks like a long-poll. The first client used
short polls (1 s, then 5 s) plus an allowance of 2 s that doubles after each timeout, so a pause cost
3 to 7 s. It now also [sends a second request](release-latency.md#a-paused-coordinator).

## Large documents

The first version wrote each document whole, so every slow reader could hold a private copy. Now the
readers of a document over 128 KiB share one copy, written in chunks, and the number of such
documents in flight is bounded. 100 connections that requested a 1.5 MB document and read nothing
added 3 MB. The first version was not measured.

## Figures of the first version

`python -m benchmarks.api`, with 4 sites and 3 coordinators on a 32-core machine that other work
kept about half busy:

| Measure | Result |
|---|---|
| Repeats that one replica serves, at saturation | 5,400 to 6,100 a second, 155 to 175 µs of CPU each |
| 3,000 long-polls on one replica | 0.8% of a core, 37 MB; all answered 0.23 s after the site returned |
| A repeat through the client: pinned; unpinned (one log write for its key) | 2.2 ms; 8.2 ms |
