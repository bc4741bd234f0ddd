# The choice of leader

## Problem

A release waits for the slowest of 41 leaders. Version 0.3.0 moved leadership after 850 ms of silence, or
after a failed ping to the other group ([partitions.md](partitions.md)). A machine that was only slow kept
its leaders, and set every analyst's wait at 0.7 to 6.5 s for as long as it was slow.

[docs/replication.md](../docs/replication.md) describes the result. This entry records how it got there.

## Options

| Option | Result |
|---|---|
| A shorter election timeout | Not built. It sees no delay under the timeout, costs idle CPU time, and deposes a leader that a burst keeps busy. |
| A leader that times its own commits | Not built. It cannot tell a slow machine from overload, and may be too slow to act. |
| Two leaders, as in Copilots | Not built. Every site would scan twice, and scans bound the rate. A change of leader reached the targets. |
| Padded probes, to see a thin link before it fills | Not built. 16 KB a second on every link is 3.4 Mbit/s for a machine of 13 replicas, and takes only 26 ms at 5 Mbit/s. On the reference network, ordinary traffic filled such a link within 0.3 to 3.5 s. |
| **Probes between all replicas, and one cumulative sum of the leader's excess** | Chosen. A round trip is symmetric, so it takes three replicas to tell which end is slow. |

## Wrong guesses, in order

Each row is one run. "Local" is 8 sites and the load driver on 4 cores of a busy machine, at three times
the drain rate.

| Guess | What happened | Change |
|---|---|---|
| Overload slows all replicas alike | Local: 5 needless elections in 20 s. A leader has used its fair share and waits for a core; a follower sleeps, and runs at once. The wait looked like a slow link and disk. | The wait for a core is read from `schedstat` and discounted. CPU load is a term of its own. |
| A follower sees the load of its machine | Local: 3 elections at the onset, with a load of 12 at leaders and under 1 at their followers. | Replicas with one boot id and CPU affinity share the highest load. |
| A stall is over within two probe intervals | Reference network, 300 a second: 8 elections. Leaders with busy scan threads stalled for up to 550 ms, on machines that were not full. | A process that uses over 0.9 cores accumulates an allowance of up to 850 ms. Then none at 100, 300 and 600 a second, 12 s each. |
| The 850 ms election timeout is long enough | 123 replicas on 8 cores of a busy machine, at three times the drain rate: 42 elections, nearly all by that timeout, and 51% goodput. | The timeout grows with the load, above two threads per core. Then none, and 72%. |
| A probe is cheap | Probes every 50 ms cost 19 ms of CPU time a second at a follower and 27 at a leader: about 1 ms per interval, for three wake-ups. | Sites probe every 200 ms until there is evidence, with keepalives between: 12 and 19 ms, on a busier machine. A 100 ms delay takes about 50 ms longer to notice. |
| A replica with no measurement of a path has no path | A follower's watch outlasted the leader's, and moved the coordinator's leadership. At a watch's start, followers looked slow. | Only paths that the leader has measured count, and a missing value equals the leader's. |
| Lost segments mean a lossy link | One large message overflowed a queue, and scored as 10% loss for a second. | A reading counts at most one loss per connection. |
| A hashed tie-break spreads leaders | After a restart, the first machine to start held 12 of its zone's 14 leaders. | A group's first leader returns leadership to the preferred replica at once. Then 3 to 6 per machine. |

Delay does not reveal packet loss: a commit needs only the faster of two followers, so 10% loss delays 1%
of the round trips. The replies to the coordinator suffer instead. Loss is therefore read from `TCP_INFO`
of the group's own connections, which no relay process holds.

## Time until another replica leads

Virtual time, 40 seeds, groups of 3 and 5, in ms. With delay, load, loss or slow syncs on all replicas at
once, no seed changed its leader.

| Fault on the leader | Median | Maximum |
|---|---|---|
| Silent | 141 | 271, after a split vote among 5 |
| 200 ms of delay | 142 | 151 |
| 100 ms of delay | 407 | 534 |
| Paused for 140 ms of every 150 | 141 | 533 |
| 8 threads per core | 285 | 350 |
| 10% loss, from when the sensor reports it | 234 | 300 |
| Syncs of 400 to 500 ms | 561 | 667 |

## On the reference network

14 releases a second through the Python client, one run of each fault, with no check of the values.
Healthy requests had a p50 of 230 ms.

| Fault | Site machine: slowest light request, ms | Coordinator's leader |
|---|---|---|
| Delay of 200 ms; of 100 ms | 469 | 550 |
| 64 busy loops | 324 | 409 |
| 5 Mbit/s | 624, 562 | 1,443, 1,016 |
| 10% loss | 486 | 450, 657 |
| 20 IOPS | 352 | 472, 255 |
| Pause | 521 | 602, 396 |
| Partition | 434 | |

The run with the site faults and the coordinator's first two, one every 12 s, had a p99 of 494 ms. A
coordinator at 5 Mbit/s lost its leadership within 0.6 s. Its slowest requests were not traced; they were
probably those that clients had sent to that replica.

A leader that is cut off from the other group alone takes longer, because the evidence starts at three
round trips. On an emulated 80 ms path the slowest request took 0.8 to 1.3 s, which is no better than 0.3.0.

## The whole fault schedule

One run of each version, on different sets of machines, so the comparison did not alternate. The figures
of `c776264` by fault are in [earlier-figures.md](earlier-figures.md#reference-network).

| p50 / p99, ms | 0.3.0 | `c776264` | Target |
|---|---|---|---|
| 15 faults in 5 minutes | 237 / 3,541 | 226 / 559 | p99 500 |
| Slowest light request in that run | 4,878 | 1,006; 13 of 15 faults under 700 | 700 |
| Healthy, 14 a second | 217 / 372 | 241 / 314 | 195 / 280 |
| Healthy, 100 a second | 318 / 575 | 301 / 488 | 250 / 450 |
| 20,000 cells at 14 a second, p50 of 4 and of 3 | 310 | 383 | 350 |
| 0.5% packet loss | Not run | 256 / 533 | 215 / 350 |

- In the run of 0.3.0, a mistake in the script left out the busy loops on the coordinator's leader, and the
  last disk fault was on a machine of another zone.
- The schedule raised the groups' terms by 103 in all, against 27 for 0.3.0. Returns to the preferred replica
  are among them. The healthy runs had none. The run with packet loss had 5. It was the first load after the
  schedule, so they may have been such returns; the logs were not read.
- The coordinator's leader did not move under 64 busy loops, and latency barely changed.
- The phase's healthy window included the second before the first fault, and so showed a p99 of 600 ms. It now
  ends a second earlier.
- An etcd cluster ran on the three machines of the farthest zone during the schedule. One call to it got no
  answer within the benchmark's 60 s, and the benchmark then exited without its samples. The cause was not found,
  so there is no figure for etcd on separate machines.

etcd 3.4.16 with its default settings was then run once on one busy machine, with three members and 14 writes a
second. Each fault hit its leader for 8 s.

| etcd's leader | p50, ms | Slowest write, ms |
|---|---|---|
| Healthy | 5 | 8 |
| Stopped for 140 ms of every 150 | 75 | 147 |
| Paused | 6 | 2,008 |
| Killed | 10 | 2,229 |

## The rules in 0.7.0

### Committing an entry

A leader sends an entry before its own sync ends, and any majority commits it, even one without the
leader. A site's leader measures how long each replica takes to make an entry durable, and sends entries at
once only to the fastest majority. The others get them with the next heartbeat, every 200 ms, or when an entry
is still uncommitted after 10 ms. For example, if one follower takes 3 ms and the other 8 ms, the leader uses
the first. If the leader's own disk is the slowest of the three, it uses both followers.

### Replacing a slow leader

A release waits for the slowest of all leaders. Each group therefore compares its leader with its
followers while it has work, which means for 3 s after each entry. The replicas exchange probes, through
the same connections and event loops as the log, and each computes a *score* for every replica: the
delay in milliseconds if that replica led. A score is the sum of five terms.

| Term | What it measures |
|---|---|
| `link` | The round trip to the nearest majority of the group. A delayed or full link raises it, and so does a process that is paused for part of the time. |
| `loss` | The share of TCP segments to the group that were lost, at 30 ms for each percent. |
| `cpu` | The load, in threads per core. Up to three times the least loaded replica's is tolerated, and at least 3. Each further thread adds 20 ms, so a load of 5 beside idle peers scores 40 ms. |
| `disk` | The duration of a sync of the log, up to 50 ms. |
| `path` | The delay between the coordinator and a site, beyond three times that of the best peer. It is measured only after a replica of that site has answered late, and until the site's leader answers a ping promptly. |

The leader's score has a *limit*: three times the best follower's score, plus 10 ms. The limit is higher
if that follower's machine is over half loaded.

One slow probe proves nothing, so every replica keeps a running sum. At each probe it adds the amount by
which the leader exceeds the limit, at most 100 ms, or subtracts the amount by which the leader is under
it. When the sum reaches 300 ms, the leader transfers its leadership. The followers start an election at
the same point, in case the leader is too slow to act. They also do so when the leader has been silent
for 130 ms plus their own limit, which is about 150 ms in all on a LAN.

For example, suppose that a leader's machine starts to delay its packets by 100 ms. Its `link` becomes
100 ms, while its followers still reach each other in 1 ms and sync in 1 ms. The limit is 16 ms, so the
fourth probe completes the sum, and another replica leads about 0.4 s after the fault began.

The coordinator sends probes every 50 ms. To save CPU time, a site sends them only with the heartbeat,
every 200 ms, and its leader sends one follower a keepalive whenever that follower has had no message for
50 ms. Any replica can switch the site to 50 ms, and does so while the leader looks slow, a keepalive is
missing, segments are lost or a [drift check](../docs/steward.md#keep-the-source-unchanged) is late. An idle group
sends only heartbeats, and replaces a silent leader after 0.85 to 1.1 s. A closed connection starts an
election at once.

The same scores mark a follower as *slow*. A leader gives no scans, calls or documents to a slow follower,
and waits only 40 ms for its drift check if another machine has checked the same files.

A leader whose log write or checkpoint has blocked it for 5 s hands over whatever the scores, if its followers
commit without it.

None of this affects safety, because only an ordinary Raft election changes the leader.

#### What does not change the leader

- **Overload.** A leader's own work would follow it to any successor. So the time that its process runs
  or waits for a core is subtracted from `link`, `disk` and `path`, and so is the time that its entries
  would take at 20 Mbit/s, or its traffic with other groups at 100 Mbit/s. Its own work also reduces
  `loss` and extends the timeouts. While a burst blocks its event loop, a watchdog thread tells the
  followers that it is busy.
- **Slowness that follows the leadership.** For 5 s after a slow leader is replaced, its successor's limit
  is higher by three times the predecessor's score, plus 150 ms. That limit stays for as long as the
  predecessor has recovered and the successor is about as slow as it was, since the cause is then the load.
  So a load that the measurements above do not explain moves the leadership once, and not again.
- **A congested coordinator.** It reports no path to a site as faster than its own backlog, so its uneven
  delays do not move that site's leader.
- **A shared machine.** Replicas that run on the same cores are given the same CPU load. Above two threads
  per core, the election timeout grows with that load, up to fivefold.
- **Distance.** Limits and timeouts grow with the followers' own round trips.

A replica is not chosen as a successor while it is recovering, lacks its stores, or led within the last 5 s.

#### Spreading leaders over machines

A hash of the replicas' names makes one of them *preferred*, so groups that share three machines spread
their leaders over all three. The preferred replica wins ties in an election. A site's leadership returns
to it after it has been healthy through 60 s of work, or at once after a restart of the whole site.

### Connections

Connections use BBR where the kernel allows it, because CUBIC shrinks its window between large replies.
Within 30 s of connecting, a site sends 128 KiB of padding, so that its first large reply needs no slow
start. Every 8 s, a connection without a backlog restarts BBR, which would otherwise limit it to four
segments per round trip for a moment. A 60 KB reply then adds about 4 ms on an 80 ms path, so the small
replies behind it hardly wait.

A coordinator replica sends each site replica a keepalive every 5 s. After 15 to 20 s of silence the site dials
again, since a proxy can hide a lost connection from TCP. A relay that is silent for as long is replaced.

### What the simulators run

Both simulators run all of `consensus/`, with delayed, throttled and loaded machines among their faults.
They do not run the kernel's measurements (`runtime/sensors.py`), the watchdog or TCP.
`python -m benchmarks partitions` runs those, over an emulated WAN on one machine.
