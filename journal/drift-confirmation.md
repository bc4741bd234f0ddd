# Confirming drift before a vote

## Problem

Only the leader checked the source files before a vote. Followers checked once a second and proposed
what they found. On three machines the export is usually on one, which leads a third of the time, so
2 to 29 releases were served after a change. Three smaller faults had the same root, a check that
returned one boolean from `stat` alone:

- A second write through a mapping to a dirty page changes no timestamp.
- "Some file is missing" hid "the changed file is restored", so a drift could never clear.
- A follower's forwarded report could overtake a newer one. Version 0.3.0 patched that with two read
  barriers and a 10 s poll.

## Options

| Option | Outcome |
|---|---|
| Prefer the machine with the source as leader | Not built. It fights the choice of a fast leader, and two datasets can be on two machines. |
| The holder grants a lease, and revokes it on an inotify event | Not built. The revocation races the next request, and inotify misses mapped writes and network file systems. |
| Put the check into the acknowledgement of the prepare's log entry | Not built. It saves a message, but the vote would then depend on which follower made the quorum. |
| **The leader asks each host that reads the sources, once per batch, during the scan** | Chosen |

Only the leader proposes reports now, so they are ordered with its votes. The forwarding, the barriers
and the participant's own drift code are gone. The log records which hosts have read the sources, so a
host is still asked after its export is deleted, and which files changed, so each must be restored.

## How long to wait

Version 0.9.0 [replaced this](dead-source-machine.md) with two timeouts of silence.

The leader keeps a sum of each host's lateness beyond 40 ms, which decays at 0.2 ms per ms. At 240 ms
it stops waiting for that host, and keeps asking. A fixed timeout was rejected on paper: a host that
answers just inside it sets the latency for ever.

- A host that is hashing a written file says so every 10 ms, and is awaited without limit. Otherwise
  the one case that matters, a large file rewritten at the same size, would look like a slow host.
- A restarted holder would then stall releases for its first hash. It saves the verified `stat`
  signatures in its data directory. With an empty disk, releases do wait for one hash.
- The leader counts at most 40 ms per tick, so its own pause suspends nobody.
- A new leader gives its predecessor's host a quarter of the allowance, since the election has already
  used up part of the 0.7 s.

Mistakes on the way:

- The first version resumed waiting after one prompt answer. A process that runs 10 ms in every 200
  gives one now and then: the slowest request stayed at 183 to 212 ms, against 85 to 115 before the
  fault. It now takes about 0.1 s of prompt answers.
- The first version asked a host only if the applied state listed it, which skipped it between the
  proposal of that entry and its application. Found by reading, while writing the simulator's part.

## A cut link to the only holder

A leader keeps its quorum through the third replica, so nothing replaced it, and its votes waited for as long as the link
was cut. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Transfer the leadership | The leader cannot tell a cut link from a dead holder without asking the others, and the choice of leader could move it back. |
| Try each route in turn | A dead holder would count as unreachable after 4 s instead of 2, and as much later would shared storage replace its check. |
| **Forward the check through the other replicas, concurrently** | Chosen. It starts when the direct call fails or has taken 0.25 s, and at once while the forwarded result is the first. |

Without the forwarding, the test in `tests/faults/test_source_holders.py` got no release in 60 s.

## Mapped writes

`fdatasync` on a read-only descriptor before each hash makes the pages clean, so the next mapped write
faults and updates the timestamps. That is exact on ext4, and does nothing on tmpfs. So each replica
also hashes its sources again for 0.2% of the time, outside the lock that checks take. Hashing for
every batch would cost about a second per gigabyte.

## Measurements

All on one 32-core machine at a load average of 40 to 55, so they are upper bounds. One site of three
replicas on three loopback addresses, one of which reads the source. Nothing ran on separate machines.

Slowest request in ms, at 14 first-time counts a second, open loop, two runs each. "Starved" is a process
that is stopped for 190 ms in every 200.

| Fault of the holder | Before | First 2 s | The next 3 s |
|---|---|---|---|
| Follower, paused | 36, 44 | 401, 403 | 58, 48 |
| Follower, killed | 28, 44 | 61, 57 | 60, 50 |
| Follower, starved | 48, 39 | 209, 261 | 41, 42 |
| Leader, paused | 92, 39 | 499, 590 | 62, 48 |
| Leader, killed | 46, 141 | 54, 120 | 48, 64 |
| Leader, starved | 38, 44 | 298, 340 | 132, 73 |

With the first rule for resuming, the starved leader's runs peaked at 622 and 606 ms.

A remote check of one file costs the holder 355, 368 and 393 µs of CPU. A site's CPU per release, in ms,
with the snapshot bound to no source and to one, alternately:

| Holder | Releases a second | No check | With the check |
|---|---|---|---|
| Follower | 14 | 16.2, 16.0, 17.9 | 18.1, 18.3, 20.0 |
| Follower | 400 | 1.40, 1.35, 1.48 | 1.51, 1.36, 1.63 |
| Leader | 14 | 18.6, 14.3, 14.0 | 17.5, 15.0, 16.0 |
| Leader | 400 | 1.38, 1.23, 1.44 | 1.37, 1.43, 1.49 |

So at 400 a second the check adds about 0.1 ms, which is within the spread of the runs. `stat` runs on a
thread, because it can block on a network file system; running it on the event loop was not tried.

Listing a source directory was 70% of a check. On a block device it is now repeated only when `stat`
shows a change to a directory or to an unknown file. A check of 200 files fell from 4.8–6.5 ms to
1.4–1.7, and one of 2,000 from 43–70 to 13–20. The rest is one `stat` per file, so an export of
thousands of files is still far from a site's CPU budget. A glob pattern is always listed.
