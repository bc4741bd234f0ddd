# Where the time of a failover went

## Problem

In virtual time a silent leader is replaced in 150 ms. On the reference network, version 0.4.0's slowest
request at a pause or a partition took 380 ms longer than a healthy one.

## The trace

The runs logged each election, each round over 190 ms with its last site, and each time that a leader
stopped waiting for a [drift check](drift-confirmation.md).

**The guess was slow detection, or leaders that stayed on the faulty machine. It was wrong.** New leaders
served 150 to 250 ms after a pause or a partition. The last site of every slow round was waiting for the
faulty machine's drift check: 115 ms more if that machine had led, and 340 ms if it was only a follower.
With 10% loss, those checks were late too rarely to be suspended, so they delayed rounds throughout.

| Option | Result |
|---|---|
| A shorter allowance for every host | Not built. A busy site would suspend healthy hosts, and miss changes for longer. |
| Do not wait for a host whose sources are deleted | Not built. It would help this benchmark, and no steward who keeps the export. |
| **Use the group's own verdict on that machine** | Chosen. A late check requests probes at once, and is suspended if they find the host slow. It replaces the special case for the previous leader. |

The first version also kept a host suspended for as long as the verdict lasted. The verdict is smoothed,
and is not updated while the site is idle, so a healthy host could have stayed unchecked before a vote.
That was found by reading, after run 2. Prompt checks alone now end a suspension, as before.

## Packet loss

In run 2, two of ten leaders left the lossy machine only after 4 s. A trace over an emulated WAN showed
scores of 40 to 70 ms against a limit of 30 to 50: the window still held segments from before the fault.
With 30 ms per percent instead of 15, the last of 6 to 8 leaders left after 0.93, 1.13 and 1.01 s, against
2.07, 2.48 and 1.89 s.

## On the reference network

14 releases a second through the Python client, with no check of the answers. Each fault lasted 8 s, and one
started every 12 to 16 s. Other changes lowered the healthy p50 from 239 to 212 ms between runs 1 and 2. From
run 2 on, all site faults hit the farthest zone, where a machine held up to 12 of the 13 leaders. In run 3 one
coordinator machine had been lost, which cost about 115 ms whenever a new client tried it first.

| Slowest light request, ms | Run 1, before | Run 2, with the verdict | Run 3, with the loss weight |
|---|---|---|---|
| 200 ms of delay | 612 | 397 | 732 |
| 5 Mbit/s | 724, 659 | 670 | 751 |
| 10% loss | 626 | 516 | 377 |
| Pause | 668 | 366 | 362 |
| Partition | 577 | 518 | 389 |
| 64 busy loops | | 401 | 361 |
| 20 IOPS | | 269 | 358 |
| Power loss | | 413 | Under 335; see below |
| Coordinator's leader: 100 ms of delay | 530 | 524 | |
| Coordinator's leader: 5 Mbit/s | 929 | | |
| p99 of the run | 649 | 482 | 520 |

- **200 ms of delay** is either noticed as silence, in 150 ms, or from three slow round trips, in about 480 ms.
  The second happens when the followers' limit is high enough to let the first delayed message arrive.
- **A thin link** is noticed only as its queue grows, which took 0.5 to 1 s.
- In run 3, three requests took 3.3 s, between 8 and 10 s after the power loss. No round was slow then. They
  were not traced. The time fits a client that had chosen the lost coordinator, and whose probes of the
  others took 1 s, since it then waits twice as long again.

## etcd

etcd 3.4.23 with its default settings ran on three machines of one zone, and its client on a fourth, during
run 3. The leadership was moved to the target before each fault. 14 writes of 1 KiB a second; all 2,131 were
acknowledged and read back. A write is one replicated entry on a LAN, so compare the changes, not the times.

| Fault of etcd's leader, for 8 s | Slowest write, ms | p50 from 2 s after the onset, ms |
|---|---|---|
| None | 69 | 16 |
| 200 ms of delay | 605 | 414 |
| 5 Mbit/s, which these writes do not fill | 42 | 17 |
| 10% loss | 185 | 16 |
| Pause | 2,327 | 14 |
| Partition | 1,115 | 23 |
| 64 busy loops | 32 | 12 |
| 20 IOPS | 7,936 | 3,327 |
| Power loss | 1,861 | 14 |

The p99 over the eight faults was 6.6 s, which the slow disk set.

An earlier run gave a p99 of 14 s, and was discarded as unfair. Its client sent another copy of each open
write every 150 ms, without a bound, and its members shared machines with site replicas. The client now has
one open copy per member, and repeats it after 750 ms. Why the run of version 0.4.0 lost a call for 60 s is
still unknown; the guess of a 4 MiB limit on the final read was tested, and is wrong.
