# The roofline of a replicated write, in version 0.5.0

## Problem

A release waits for four replicated writes, of 5 to 10 ms each on the reference network. The assumption
was a round trip of 1 ms and a sync of less, so that most of that time would be ours.
**That was wrong: about 1 ms of a write is ours.** Earlier work is in [replicated-write.md](replicated-write.md).

## Roofline

The bound is two Python processes with blocking TLS sockets: one sends 600 bytes, both sync them, and the other
answers. It ran beside `python -m benchmarks replicated_write`, at 28 writes a second, on a busy machine.

| Per write | p50, ms | CPU of the group, ms | Sleeps |
|---|---|---|---|
| Bound | 1.12 | 1.05 | 9, calculated |
| 0.4.0 | 2.31 | 4.23 | 17.5 |

A write is two messages and two syncs. The leader's loop wakes for the proposal, its own sync and the
acknowledgement, the follower's for the append and its sync, and each log thread for its job and three times for the
disk. The other four sleeps are heartbeats and probes. A wake-up of a loop costs 0.25 to 0.4 ms, whatever it
carries, of which a flush with nothing to do is 0.03 to 0.1.

On the reference network, with a timestamp at each input and flush (`6ede990`, 14 releases a second, one run):

| Median by machine, ms | Most machines | The slowest |
|---|---|---|
| `pwrite` and `fdatasync` in a loop, on an idle network | 0.7 to 1.6 | 2.2 |
| From an append to its sync's completion, during a round | 1.0 to 3.0 | 6.1 |
| From a proposal to its commit | 4.2 to 6.7 | 8.5 |

TCP's smoothed round trip between two coordinator machines was 3.4 to 4.2 ms under load, and its minimum 0.9 to 1.4.

## Kept

**A log thread without the GIL** (`runtime/_log_writer.c`). The event loop encodes the record, and hears of the
result through an eventfd. Version 0.4.0 ran with and without this change at the same time, three times, on a busy
machine. The networks had 4 small sites, and their answers were not checked.

| | Python thread | Native thread |
|---|---|---|
| One write at 28 a second: p50, ms | 1.88, 1.85, 2.06 | 1.91, 1.85, 1.92 |
| Its CPU time, ms | 3.56, 3.38, 3.82 | 3.48, 3.31, 3.45 |
| Releases at 100 a second: p50, ms | 33.8, 32.2, 27.6 | 32.7, 29.6, 25.8 |
| At 500 a second | 228, 299, 262 | 179, 259, 231 |

So it helps only beside a busy loop, and stays for that. **Wrong guess:** that it would shorten a lone write. A
system-call trace was full of waits for the GIL, but the count of sleeps hardly changed, so the tracer had caused them.

**Entries go to the fastest majority** (`consensus/fanout.py`). In the trace above, one far machine synced in
6 ms: too fast to lose its leaders, and usually within the 10 ms after which a leader turns to its other follower.
Leaders on the other two machines kept using it, and had a p90 of 14 ms against a median of 4.4. Its own leaders
waited for their disk. A leader now times every replica's writes, its own included.

This ran like the comparison above, with five groups. A preloaded library added 5 ms to each sync of one replica per group.
The change was not measured on separate machines.

| | Fixed follower | Fastest majority |
|---|---|---|
| p50 of the slowest group, ms | 6.60, 6.35, 6.03 | 2.95, 2.41, 1.92 |
| CPU time per write, ms | 3.86, 3.29, 2.56 | 4.11, 3.54, 2.78 |

With both changes and the cheaper probes (`376fe67`), a healthy write on a quiet machine took 1.60, 1.29 and 1.49 ms,
against 1.38, 1.48 and 1.49 in 0.4.0. Its CPU time was 2.63, 1.94 and 2.38 ms, against 2.56, 2.75 and 2.69.

## Not kept

| Option | Result |
|---|---|
| A site appends to both followers at once | Switched every 2 s on the reference network: p50 230 ms against 224 at 14 a second, and 266 against 272 at 100. Sites share their machines' disks and cores, so half as many syncs again cost what the race gains. |
| One write with `O_DSYNC`, with or without `O_DIRECT` | 0.56 to 0.58 ms against 0.61 here, and at most 15% faster on 13 other machines. They sleep as often. |
| CUBIC between coordinator replicas, in place of BBR | Switched every 6 s at 300 a second: p50 1.78 s against 1.71, but the sites were the bound. |

These were not built. Their gains are estimates from the trace.

| Option | Gain | Why not |
|---|---|---|
| Sites scan while the admission is written, and log or vote only after it | At most one write, 6 of 224 ms | It needs a third call to every site, a guess of the admission's outcome, and scans that no ledger or audit trail records. |
| The prepare itself leaves before the admission commits | The same | Unsafe. After a change of leader, sites hold reservations that the coordinator's log lacks, and may refuse a request that fits. |
| A follower commits once it and the leader have synced | 3 ms for two thirds of the clients | A second commit rule, with its own cases of trust, for 1%. |
| The leader is not woken for its own sync | 2 of a site's 16 wake-ups of a loop per release | The leader's disk could no longer be timed. |
| Followers sync on their loop | 2 to 5% of a site's CPU time, [measured](replicated-write.md) for 0.4.0 | A slow disk would block the loop and the probes. |
