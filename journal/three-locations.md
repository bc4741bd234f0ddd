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
