# A replica that missed over 1,024 terms never rejoined

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** The replica stayed `recovering`, and reported that the healthy leader's log lacked committed entries.

**Cause.** A checkpoint lists the last 1,024 terms. An applied entry before them counted as a conflict, for which a trusted replica
rejects the leader.

**Fix.** That case raises `UnknownAncestry`. The replica sets its files aside and copies the leader's, as in 0.7.0.

**Test.** `test_replica_that_missed_more_terms_than_a_checkpoint_lists_rejoins` in `tests/consensus/test_history.py`.
