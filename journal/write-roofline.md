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
| With the native log thread | 2.19 | 4.01 | 16.8 |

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
result through an eventfd. Alone it gains 5% of a write's latency and CPU time, as above. At 600 releases a
second, the threads beside the coordinator leader's loop took 0.21 to 0.28 ms per release instead of 0.40 (busy
machine, one run before and two after). The guess was a larger gain, from a system-call trace that was full of
waits for the GIL. The tracer caused most of them.

**Entries go to the fastest majority** (`consensus/fanout.py`). In the trace above, one far machine synced in
6 ms: too fast to lose its leaders, and usually within the 10 ms after which a leader turns to its other follower.
Leaders on the other two machines kept using it, and had a p90 of 14 ms against a median of 4.4. Its own leaders
waited for their disk. A leader now times every replica's writes, its own included. In the simulator, with one
disk at 7 to 8 ms, every commit takes under 5 ms after the first second, whichever replica has that disk.

## Not kept

| Option | Result |
|---|---|
| A site appends to both followers at once | Switched every 2 s on the reference network: p50 230 ms against 224 at 14 a second, and 266 against 272 at 100. Sites share their machines' disks and cores, so half as many syncs again cost what the race gains. |
| One write with `O_DSYNC`, with or without `O_DIRECT` | 0.56 to 0.58 ms against 0.61 here, and within 10% on all but one of 13 machines. They sleep as often. |
| CUBIC between coordinator replicas, in place of BBR | Switched every 6 s at 300 a second: p50 1.78 s against 1.71, but the sites were the bound. |

These were not built. Their gains are estimates from the trace.

| Option | Gain | Why not |
|---|---|---|
| Sites scan while the admission is written, and log or vote only after it | At most one write, 6 of 224 ms | It needs a third call to every site, a guess of the admission's outcome, and scans that no ledger or audit trail records. |
| The prepare itself leaves before the admission commits | The same | Unsafe. After a change of leader, sites hold reservations that the coordinator's log lacks, and may refuse a request that fits. |
| A follower commits once it and the leader have synced | 3 ms for two thirds of the clients | A second commit rule, with its own cases of trust, for 1%. |
| The leader is not woken for its own sync | 2 of a site's 16 wake-ups of a loop per release | The leader's disk could no longer be timed. |
| Followers sync on their loop | 2 to 5% of a site's CPU time, [measured](replicated-write.md) for 0.4.0 | A slow disk would block the loop and the probes. |
