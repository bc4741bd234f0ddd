# Slowness that follows the leadership

## Problem

With 1,000 sites at 50 releases a second, version 0.4.0 moved the coordinator's leadership three times
within a second, and the p50 was 13.7 s ([wide-network.md](wide-network.md)). The leader's own calls filled
its link, so every leader had a worse `link` and `loss` score than its followers.

## Options

| Option | Result |
|---|---|
| A longer hold-down after each change | Not built. It slows the rotation, but does not end it. |
| Read the machine's traffic from `/proc/net/dev` | Not built. Another program's traffic is a reason to move, and would be excused too. |
| Let the limit follow the leader's own recent score | Not built. Loss and a thin link raise the score gradually, so neither would move anything. |
| **Count traffic with other groups as own work, at 100 Mbit/s** | Chosen. It needs no change of leader, but covers only what the replica can count. |
| **Compare a successor with its predecessor** | Chosen. It costs one change, and covers any cause, such as HTTP traffic. |

Both are terms of the existing limit. In virtual time, with groups of 3 and 5:

| Changes of leader | 0.4.0 | Now |
|---|---|---|
| 3 MB of calls every 0.2 or 1 s on a link of 128 Mbit/s, with 10% loss meanwhile (4 cases) | Replaced in each | None |
| Whichever replica leads has delay, CPU load, loss or a slow disk, for 30 s (20 cases) | 12 to 26 | 1 |

The first version set the successor's limit to three times the predecessor's highest score. A leader with
200 ms of delay was replaced at a score of 51, before its whole delay had been measured, so its successor
was replaced too. One probe interval is now added to that score.

The price is that a second failure within 5 s takes the election timeout. At 40 sites the traffic term is a
few milliseconds. The gain on separate machines was not measured alone, because the followers began to send
the calls in the same hour.

## Site leaders at 1,000 sites

On 39 machines of 77 replicas each, at 50 and 100 releases a second, the coordinator's leader stayed in two
runs. The sites' leaders did not all stay.

- About 220 moved for their `path` in the 30 s after a restart of the coordinator alone. Its congested link
  delayed its connections unevenly. It now reports no path as faster than its own backlog, and counts that
  backlog while it is idle too. The final form of this was tested in virtual time only.
- About 95 moved for their `cpu`. **The guess** was that all machines had equal bursts at different times, so
  one run doubled the tolerance on busy machines. It still had 62 such changes, besides 9 for `path` and 6
  others. In the last 14, the leader's machine had 5 to 80 threads per core and a follower's had 1 to 5. The
  machines really differ, so the change was removed. Whether those moves help the latency was not measured.

## The probes' cost

A wake-up of an event loop costs 0.25 to 0.3 ms on a busy machine, whatever it carries, so the changes
remove wake-ups.

- A site's probes had their own timers. They now travel with the heartbeat and its acknowledgements.
- Both followers got keepalives. Now only one does, usually the one that gets entries at once, each of
  which replaces a keepalive. It alerts the other after 90 ms. A silent leader is still replaced within
  151 ms in virtual time (40 seeds).
- The coordinator pinged all three replicas of a site for 1.5 s, from each of its own, after any message
  that needed no answer. A prompt pong from the site's leader now ends that after one ping.
- A machine without idle cores sends no keepalives. This was not measured alone.

The first three together, on a busy machine, with both versions running at the same time; one run of 3 sites:

| Releases a second | 0.5 | 5 | 14 |
|---|---|---|---|
| A site's CPU time in 0.4.0, ms a second | 69 | 123 | 201 |
| Now | 55 | 100 | 187 |

Not built: no keepalives at all, with a follower timing the calls that it forwards. Large calls have no
copy, so their failover would start only with the resend. The coordinator still probes every 50 ms, which
is 3% of its loop.

Two faults were found on the way. The return to the preferred replica counted 200 ms per probe, so frequent
probes cut its 60 s to 15 s. And choosing the follower for keepalives raised an exception at a site of one
replica, in 4 of 1,000 simulator seeds.

## Bursts and steal time

A run at 1,000 sites logged 1,160 suspicions for `cpu`, 420 for `loss`, 238 for other causes and 516 returns to the preferred
replica. A run at 40 sites had the opposite fault: two machines that lost 40% of their time to the hypervisor kept their
leaders, and answered last in 88% of the rounds.

| Cause | Change |
|---|---|
| A burst on one machine was compared with a quiet moment on another. | 1.5 times each machine's recent peak is tolerated too. |
| A dead replica's last report kept the tolerance low while the survivors became busier. | A report that is over 1 s late does not count. |
| Leadership returned to a machine that it would soon leave again. | It waits while that machine's mean load, plus 1, is over 1.5 times the leader's. |
| A paused core shows few waiting threads. | Steal time above 10%, over 3 s, counts as load: 40% as 10 threads per core. |

As load, steal time moves a leader only to a clearly better machine, from about 25%, and also keeps returning leaders
away. [An earlier rule](scale.md#hand-over-from-a-machine-with-steal-time) gained nothing at 12%. A replica with steal time also
waits longer before it suspects a silent leader, by about 0.5 s at 40%.

These were tested in virtual time and with a file in place of `/proc/stat`, where the times to leave a slow or silent leader are
unchanged. **The peaks showed no gain on 13 sites with 6, 5 and 3 cores:** 7 to 10 elections per run before, and 5 to 14 after.
The smallest machine really had several times the others' load there. The `loss` suspicions were not explained; that network
had no injected loss, so they are probably needless retransmissions to paused machines.
