# A site's revoked certificate worked at a coordinator replica that had been down

**Found by** an independent tester (a model), on running clusters.

**How it showed.** One coordinator replica missed a site's revocation, and the site then stopped. That replica accepted the revoked
certificate, took the leadership as the only one with a path to the site, and served a release through it.

**Cause.** A connection carried only the lists of its two ends' groups, so coordinator replicas never exchanged the sites' lists.

**Fix.** Replicas of one group send each other every list: at the start of a connection, before any Raft message, and after each
change. So a replica has the lists of its quorum before it can lead or relay. A list can arrive before the replica has applied its site's
authority. It is then kept, and verified when that authority is set, before the site can connect.

Refusing a site until a majority had answered a query for its list was the other option. It would have cost a call per site and a
failed handshake at every start, and guarantees no more. A 0.7.0 replica ignores these frames, and sends none.

**Test.** `test_coordinator_replica_gets_a_revocation_from_its_peers` in `tests/recovery/test_certificates.py`.
