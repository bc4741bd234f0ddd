# Replication

## Problem

Sites and the coordinator need a replicated log that loses nothing when a replica returns with an
old, empty or damaged disk, costs little at 120 to 600 replicas on one host, and whose restart time
does not grow with history. A simulator must be able to run the production code.

All figures are from a 32-core AMD EPYC virtual machine (ext4, Python 3.11) that was running other
work, at a load average of 9 to 31. Repeated runs differ by up to 3x, so ranges are given.

## Structure

`Replica` does no I/O. Blocking work leaves it as `DiskJob(queue, run, complete)`: the host calls
`run` on a thread and `complete` on the loop, and a simulator calls them at random virtual times
against an in-memory disk that can fail inside any write. So boot-time recovery, segment deletion
and state transfer are simulated too, not only the Raft core.

- **Log.** One checksummed record per batch, which holds the term, the vote and "these entries
  follow (index, term)". That one statement covers append, truncation and the reset after a state
  transfer, so nothing is rewritten in place and a vote costs no second file.
- **Acknowledgements** are cumulative and carry both the received and the synced index. A follower
  with a slow disk still answers heartbeats and read rounds at once.
- **Reads.** A follower's request proves that it was in the leader's term after the read began. In a
  group of three that is already a quorum, so the read takes one round trip instead of two.
- **Elections.** Both followers see the leader's connection close in the same instant. Random delays
  would cost time and still collide, so the lower (log, name) abandons its pre-vote instead.
- **State transfer** is pulled by the follower in revision order, and the leader keeps no session.
  Rejected on paper: writing chunks straight into the live records. A follower that is half way
  cannot apply entries, and a new leader whose checkpoint is older than the received records cannot
  finish the transfer, yet needs that follower to commit. Staged rows have neither problem.

## Additions to the recovery rule

- A replica that sets damaged files aside remembers the commit index that it had recorded, and
  supports no shorter log. Otherwise three damaged databases would restart as an empty, healthy
  group. A damaged group of one refuses to boot.
- The quorum override jumps the term by 1,000,000, since the replica may have forgotten terms. A
  replica that returns with entries that the override discarded notices, in an append or in the term
  history of a checkpoint, sets its state aside and recovers. Without the term history, an
  incremental transfer would silently keep the discarded records.
- The witness holds a hash of the data directory's path and the genesis file. A copied cluster has
  the same witness path, and its witness must not vouch for the original's disk.

## Records: SQLite or LMDB

One million random 33-byte keys with 100-byte values, written in batches of 20,000, warm cache.

| | Write, µs a row | Hit, µs | Miss, µs | Bytes a row | Corrupt file |
|---|---|---|---|---|---|
| LMDB, no checksums | 21 | 8.7 | 3.7 | 335 | killed by a signal in 10 of 60 trials |
| SQLite, neighbour check, four statements | 35 | 32 | 25 | 269 | not measured |
| SQLite, neighbour check, one statement | 25 | 23 | 16 | 268 | rows missing in 12 lookup and 57 transfer trials of 5,000 |
| **SQLite, keys and revisions stored twice** | 48 | 25 | 13 | 348 | no wrong result in 5,000 trials |

The LMDB trials overwrote 512 bytes; the SQLite trials flipped one bit, half of them near a page
header. LMDB is three times faster, but a replica that dies of a signal on every boot needs an
operator. Opening the million-row SQLite database takes 1 to 4 ms.

**Wrong guess:** that checksums, plus verifying both neighbours of an absent key, prove absence. They
catch a changed key. But one flipped bit in a page's cell count hides rows while every remaining row
verifies, and a draw that seems absent is charged twice. The first corruption test, 200 uniformly
random offsets, passed; aiming at page headers found it. Comparing two B-trees closes it, and
doubles the cost of a checkpoint, which runs off the loop.

## Syncs

| 600-byte write and `fdatasync` | Wall, µs | CPU, µs |
|---|---|---|
| Growing the file | 549, 551 | 159, 160 |
| **Into zero-filled blocks** | 208, 320 | 77, 75 |

So a segment grows by zeros (at first 256 KiB at a time). Through a whole group the gain was within the noise
(commit p50 2.6 and 3.3 ms, against 4.2 and 3.1 ms).

A round trip to the sync thread costs about 70 µs of CPU. Syncing on the loop instead was
inconclusive in three alternating runs (follower CPU per unbatched entry 539, 375 and 709 µs, against
678, 872 and 544 µs), and would let a slow disk delay heartbeats. The thread stayed at first;
[site-latency.md](site-latency.md) measures this again on 40 groups, and reverses it for sites.

## Measured

Three processes, TLS, one record written per entry, closed loop at the leader.

| | |
|---|---|
| One 500-byte entry at a time | p50 0.9 to 4.8 ms; 0.5 to 1.6 ms of CPU per follower, 0.6 to 2.1 at the leader |
| 100 entries in flight | 14,600 to 23,900 a second; 28 to 33 µs of CPU per follower, 38 to 46 at the leader |
| 4 MiB entries, two in flight | 28 to 31 a second |
| New leader serving after SIGKILL; SIGTERM; SIGSTOP (18 trials each) | 8 to 57 ms; 3 to 13 ms; 745 to 1,023 ms |
| Emptied follower, 204,000 records, under load | trusted after 3.3 to 4.7 s; the leader's commit p99 stayed under 9 ms |
| Idle | 0.3 to 0.4% of a core per follower, 0.5 to 0.6% for the leader |
| Resident memory | 31 MB at boot; 75 to 170 MB after the 4 MiB entries |

An unbatched entry costs far more than its code: the same entry takes 353 µs for all three replicas
in the simulator, and a profile shows no Python hot spot. The likely cause is waking two idle threads
with cold caches, which batching removes. The memory that stays after large entries is traced in
[history.md](history.md).

## Simulation

`python -m tests.consensus.simulation FIRST COUNT` runs groups of 1, 3 and 5 under loss, duplication,
reordering, partitions, pauses, crashes inside writes, reboots, and old, empty or corrupt disks.
6,000 seeds passed, with 859,000 commands, 11,400 state transfers and 20,700 disk faults.

It found one bug. To keep a torn tail for the operator, boot wrote a new segment and then moved the
old ones aside. A crash between the two left the torn segment in the middle of the log, where it
counts as damage, and a group of one refused to boot. Boot now copies the segment and truncates it.

Each of ten planted bugs fails its scenario in `tests/consensus/test_recovery_rules.py`. Random seeds
are weaker: they caught seven within 107 seeds, but neither the merged match index nor the two vote
nonce bugs in 250. Those need an old disk inside one election, so the scenarios are their only guard.

## Not done

- Nothing scrubs the database, so damage is noticed only when a record is read or transferred.
- Files in `damaged/` are never deleted.
- A group's membership is fixed.
