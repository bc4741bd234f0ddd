# A disk fills

## Problem

In a run on the reference network, three site machines' disks filled with no warning. 14 replicas exited, three sites
lost their quorum, and every release waited until somebody freed space and started them again. Up to 0.8.0 any failed
write ended the process, and no metric had the free space.

## Design

**A level per replica, and one per group.** A replica measures its level at most every 350 ms, inside a flush that a
heartbeat has caused anyway: a `statvfs` and a `stat`, 8.5 µs together. So there is no new timer, no system call per
release, and no message while all have space. A replica without space reports its level to its peers. The group has the
level of its best connected majority, so one full replica changes nothing, unless another is down. None of this is
replicated or needed for safety: an entry counts only after its sync, as before.

**Three lines of defence,** because they answer different causes:

| Cause | Defence |
|---|---|
| The group's own growth | It accepts no new work below 128 MiB. Stores stop at 256 MiB, so a publication alone never stops the releases. |
| Another program takes every byte | A preallocated file. After `ENOSPC`, the replica truncates it by the size of that one write, and repeats the write. |
| That file is used up too | The write is repeated every 0.2 s. To Raft it is a slow disk, which it already handled: heartbeats and reads go on. |

A write is repeated whole, at its offset, and synced again. Repeating only the sync would be wrong, since Linux marks the
pages of a failed write-back as clean.

**Checkpoints never get the reserve file.** Decided work needs only the log. A checkpoint that SQLite rolls back keeps its
rows frozen in memory, and is tried again each second. It does not wait inside its job, because a replica runs one job at
a time, and the natural remedy, a larger empty disk for one replica, needs the full leader to serve a state transfer. A
download keeps its chunk in the same way. The search index pauses.

**A start** takes 256 KiB from the last MiB of the file, which no log write gets. Without that the process waits, and
`cluster status` and `cluster up` say why. SQLite's checkpoint at the start may fail, since it only has to sync the WAL.

**A site** drops a prepare that needs a new vote. A no would be final. A postponement would repeat the whole round at every
site four times a second. The coordinator resends when the site's status changes.

**The coordinator** leaves undecided attempts queued if it or one of their sites is full. Refusing only new requests would
let a long queue write its documents into the reserve. Decided and withdrawn attempts bypass that queue.

## Measurements

On one shared machine with a load average of 35 to 60, on a tmpfs or an ext4 image of 256 MiB per replica. Each row is one run.

Bytes per release, for 600 new counts from 8 clients, with one replica per group. The log is compacted, and the database stays.

| Sites | Coordinator's log | Its database | A site's log | Its database |
|---|---|---|---|---|
| 2 | 1,194 | 1,658 | 442 | 716 |
| 40 | 6,391 | 5,031 | 474 | 709 |

At the peak of 5,000 counts an hour on 40 sites, the warning at 2 GiB therefore comes 80 hours before the coordinator's
first refusal, and 23 days before a site's. Larger documents shorten that.

The reserve files, with 600 attempts waiting for a paused site when the last byte was taken. All 600 were published on
the full disks.

| Sites | The other program | Coordinator's file | A site's file |
|---|---|---|---|
| 2 | Writes once | 501 KiB | 56 KiB |
| 40 | Writes once | 2,662 KiB | 0: the segment's padding sufficed |
| 2 | Repeats its write in a tight loop (two runs) | 3,223 and 2,549 KiB | 475 and 225 KiB |

So 15 MiB finish about 3,400 counts of 40 sites, more than a dataset's window of 2,048. A program that spins takes most of
each released slice, and shortens that five to six times.

All three replicas of a group at zero bytes for 10 s, under an open-loop load of 40 new releases and 10 reads a second:

| Group | File system | Last release after the fill | First release after space returned | Backlog of 400 done | Slowest read |
|---|---|---|---|---|---|
| Coordinator | tmpfs | 0.03 s | 0.41 s | None: 417 got 503 | 0.02 s |
| Coordinator | ext4 | 0.13 s | 0.35 s | None: 413 got 503 | 0.05 s |
| Site | tmpfs | 0.21 s | 0.21 s | 1.53 s | 0.17 s |
| Site | ext4 | 0.05 s | 0.35 s | 0.85 s | 0.18 s |

No process exited, no leader changed, every read got 200, and a site's charges equalled the documents.

## Wrong guesses, and options that were not built

- **Handing over at once.** In two of the first four runs with a full coordinator, its leader moved for nothing: replicas
  store the same bytes, and the leader noticed first. It now waits 1 s.
- **A reserve file of 128 MiB** was the first plan. The 3,000 replicas of a test of 1,000 sites would hold 375 GiB, and the
  measurements show that a site needs almost none.
- **Renaming preallocated files into the log** would beat a spinning program, but not cover the current segment without
  preallocating every segment, on the commit path.
- **Repeats without a log entry.** A repeat with an idempotency key or a call id logs about 230 bytes, and serving it
  unlogged would let a retry after a rotation be charged again. So repeats may use half of the reserve file, and then get 503.
- **A slowness score for a full disk** would move the leader only on a LAN, since scores are compared by ratio.

## Privacy

A store's size follows its row count. So the coordinator gets one state and no bytes, and a site's own metrics round to
16 MiB. A cheating coordinator can still fill a site's disk and count the bytes until the state changes, as it could
until the exit. That gives the free space only to within the log's random padding and the timing of checkpoints; it was
not measured.

## Limits

- An election needs a write on a majority. A group that is `exhausted` and then loses its leader serves no read.
- A document that exceeds the rest of the reserve file waits for space, and the log behind it too.
- SQLite reports an exceeded quota (`EDQUOT`) as an I/O error, which ends the process. Quotas, ZFS and Btrfs were not tested.
