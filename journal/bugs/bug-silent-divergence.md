# Nothing noticed that replicas had diverged

**Found by** an independent tester (a model). Five triggers made replicas reach different states from one log,
with a clean `cluster status`.

**Cause.** Replicas compared only their logs.

**Fix.** `consensus/comparison.py` compares digests of the logical state and of ranges of records, and
`cluster resync` repairs a replica after listing what only it holds. The triggers have their own entries.

**Test.** `tests/consensus/test_comparison.py` and `tests/recovery/test_divergence.py`.

Options that were rejected without being built: a rolling hash of writes cannot see a divergence from before
the upgrade. A digest of all records at one index needs a read transaction of hours, during which the WAL
grows. A log entry per comparison keeps an idle group writing. Hashing the serialized state would stop healthy
replicas, because earlier upgrades left harmless differences, such as `source_hosts` and the order of sites in
a refusal. So each role lists what it compares, and a field outside that list is not checked. A diverged
replica keeps voting, because its log is right and stopping it would cost the group its fault tolerance.

A second independent tester (a model) found that a restart during a resync reinstated the diverged files, since
they are intact. The marker of the divergence is now set aside with them.

A developer (a model) later found five gaps, and showed each with a test:

| Gap | Fix |
|---|---|
| A range of records needed every replica's digest, so none was compared while one was down. | A round does not wait for a replica that missed the previous one. |
| In an idle group, the next round equalled the previous one, so a replica that was down never counted as absent. | Rounds have numbers. |
| A replica that restarted during a pass was compared on the earlier ranges only 12 hours later. | A whole pass follows every return. |
| A resync did not list a revoked invitation, or the revocations that a site keeps. | Both roles list their revocation ids. |
| The third later repair of a replica deleted the files of its resync. | Those are never deleted. |

Two live replicas that differed both kept serving while the third was down, since neither can tell which is wrong. Both
now stop when a round ends without a majority, and the leader repeats that comparison until one exists. A marker
keeps that through a restart. This costs the
group its availability until then. A confirmed replica restarts instead of resuming, because it has dropped reads, and
would lead twice in one term. The test of this also showed that a resync with the third replica down halted the group,
since the emptied replica left it no quorum. That resync is now refused.

A third independent tester (a model) replaced the third replica's disk during such a dispute. It copied the leader's
state, which had lost charges, and the two outvoted the correct replica. A disputed replica now transfers its state only
for a resync, which moves the leadership away from the replica that it names. So a third replica that needs a state
transfer no longer ends a dispute. A copy made before the dispute was recorded [counted until 0.7.0](bug-copied-state-outvotes.md). `override-quorum` also
deleted the marker of a dispute; it now keeps it, and refuses a disputed group that has a quorum.

A resync still
asks instead of carrying releases over: a diverged replica can hold another release's document under an id, so
`reconcile --repair` takes them from the sites.
