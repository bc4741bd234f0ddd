# A replica that was cut off from its group looked healthy

**Found by** an independent tester (a model), on running clusters in network namespaces.

**How it showed.** After 45 s without its peers, a replica was a `follower` with no problem. `cluster restart` counted it, and left the
site without a quorum.

**Cause.** The state showed only whether the disk was trusted.

**Fix.** After 5 s without a leader a replica reports a problem, and it is `recovering` if its group has one. A restart counts only the
peers that have a leader now. It waits through an election, as it does for a store that is being copied.

The fault run's failure that ended in "--allow-downtime" came from its only rolling restart, in `replace_keys`. In 0.7.0 that refused at
once if a concurrent publication had not reached every replica, which the wait for stores has ended. This is from reading: no record of
the failure was kept.

**Test.** `tests/recovery/test_restart.py`.
