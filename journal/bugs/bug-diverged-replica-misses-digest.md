# A diverged replica of an idle group reported a dispute

**Found by** CI on a busy machine: `test_replica_that_differs_only_in_a_revocation_is_stopped` timed out.

**Cause.** The replica connected to the leader before the third replica, and missed the latter's digest. It stopped, but reported
"no majority agrees". The leader had all three digests, and so started no further round until the next log entry.

**Fix.** The leader repeats the comparison until each differing replica's digest shows that it knows of its divergence.

**Test.** `test_replica_of_an_idle_group_learns_of_its_divergence_after_a_lost_digest` in `tests/consensus/test_comparison.py`.

A tester (a model) showed the same for the last range of records in a pass, so the rule also covers ranges.
