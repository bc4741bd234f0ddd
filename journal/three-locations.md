# Losing a location needs no restore

**Problem.** A coordinator in one data centre needs a backup after that centre's loss, and a restore loses entries.
Three locations avoid that, but were not tested, and replacing one needed a restart of the other two and a command from every
steward and analyst.

## Learning addresses

| Option | Result |
|---|---|
| Addresses in the replicated state | Not built. A rollback would restore old ones, and both roles' state machines would change. |
| Every replica always announces its addresses | Not built. Sites and clients would bypass a configured tunnel or load balancer. |
| Announcements with a version | Not built. A lost machine takes its counter with it, and clocks can step. |
| **A moved replica announces itself, and only connected peers repeat it** | Chosen. The old certificate is revoked, so announcements never compete. |

The first version let a client with loopback URLs learn further loopback URLs. A reviewer (a model) showed that behind a
tunnel this sends the token to a port of the client's own machine. Both the sender and the learned URL now need TLS.

## The first silent loss took 2.7 s

`python -m benchmarks locations` first measured 2,743 ms for the silent loss of the leader at 20 ms. The next 46 such losses
took 703 to 1,048 ms, and that first run had no trace, so its cause is inferred.

| Guess | Result |
|---|---|
| The client's probes met expired connections | Two runs after 12 s of idleness took 932 and 905 ms. Connections expire only after 120 s. Such a probe did fail, and is now repeated. |
| The election was slow, and the client tripled it | Losing an idle leader forces a slow election: 2,497, 2,220 and 2,704 ms. |

A client hedges once another replica has answered a probe, and the first has had twice that time again. But `/readyz` waits for
a leader, so the probe's duration was that of the election. A probe that takes over 250 ms is now repeated, and the second
duration counts. The same case then took 1,137, 1,408 and 1,178 ms. A fixed cap on the allowance was not built, since an
overload would then cause hedges.

[docs/performance.md](../docs/performance.md#three-locations) has all runs. A round trip of 20 ms adds about 80 ms to the
median, and one of 2 ms about 9 ms, which is near the difference between runs on that shared machine.

**Remaining.** A client that has received a document's headers does not hedge, and neither does an administrator's change. If
their replica goes silent, they wait for the response timeout.

**Test.** `tests/recovery/test_lost_location.py` on real processes, and `tests/consensus/test_locations.py` in virtual time.

## Every run of the final measurement


These figures are of version 0.7.0, for [a coordinator in three locations](../docs/cluster.md#a-coordinator-in-three-locations).
Network namespaces emulate the machines on one 32-core AMD EPYC virtual machine. Other work shared it, at a load average of
2 to 22. Three sites of three replicas and two rows are 80 ms from every location. Thirty Python clients, with no delay to any
location, request 14 new counts a second. Each cell lists three runs, which alternated.

```sh
unshare --map-root-user --net python -m benchmarks locations
```

| Round trip between locations | p50 of 280 requests, ms | p99, ms |
|---|---|---|
| None added | 190, 189, 198 | 208, 206, 251 |
| 2 ms | 202, 199, 197 | 227, 215, 214 |
| 20 ms | 268, 275, 270 | 285, 294, 319 |

So a release pays about four of those round trips.

In each run below, one location is destroyed with its disk, and the table has the slowest of 84 requests. No request failed.
Afterwards every replica returned each release's bytes, and every site had charged each once.

| The location of | At 2 ms, ms | At 20 ms, ms |
|---|---|---|
| The leader goes silent | 496, 561, 774 | 923, 1,036, 1,092 |
| An idle leader goes silent, just before the load starts | 1,068, 963, 1,207 | 1,137, 1,408, 1,178 |
| The leader resets its connections | 401, 444, 393 | 617, 581, 559 |
| A follower goes silent | 318, 372, 322 | 497, 435, 441 |
| A follower resets its connections | 235, 243, 253 | 307, 320, 273 |
