# A resync of an empty replica overruled a follower without asking

**Found by** a reviewer (a model), by reading.

**How it showed.** Two replicas differed, the third was empty, and all were rebooted. `cluster resync` of the third
exited 0 without a question. The copy gave the leader's state a majority, although only the follower held a revocation.

**Cause.** The command listed the commitments of the replica that it empties. In a dispute it also decides against
every other replica, which applies to three different states too.

**Fix.** If the leader is disputed, the command lists what each other replica has and the leader lacks. It refuses
while one of them is down. It also refuses until a leader that differs has recorded the dispute: in 1 of 16 runs of
`test_two_differing_replicas_answer_nothing_until_a_remedy`, the leader did so just after the resync, and then withheld its state.

**Superseded.** After a reboot no follower was trusted, so the operator could not choose a follower's state. Now
[a copy has no vote](bug-copied-state-outvotes.md), which removes both problems.

**Test.** `test_resync_after_a_reboot_keeps_the_state_with_more_records` in `tests/recovery/test_divergence.py`.

**Related faults,** from the same review. That test and `test_replica_that_differs_only_in_a_revocation_is_stopped`
cover them.

| How it showed | Fix |
|---|---|
| A replica that differed only in its revocation ids was never noticed. A resync did list them. | The digest of both roles covers them. |
| `cluster status` advised a quorum override for an empty replica whose leader was disputed. The override itself refused. | A disputed leader counts as a leader there. |
| `override-quorum` did not say that a replica had diverged, although it clears that mark. | It names each diverged or disputed replica before it asks. |
| `cluster up` waited for its whole timeout, although only a resync ends a divergence. | It fails once nothing else is pending. It still waits in a dispute, which a starting replica can end. |
