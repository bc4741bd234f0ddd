# A separate copy ended another host's drift

**Found by** an independent tester (a model).

**How it showed.** A site refused releases for a change on one host, and served them once that host
stopped. The host had moved from shared storage to its own copy, or the hosts' disks were clones.

**Cause.** Hosts with equal inode numbers and ctimes at their first check counted as sharing storage
for good.

**Fix.** If one host finds other files between two equal checks of another, the leader logs
different `copy_id` values for them. Comparing only the latest results was rejected: on shared
storage, a write can fall between two concurrent checks.

**Test.** `test_copy_that_has_differed_does_not_end_the_drift_of_a_dead_host` in
`tests/site/test_drift_confirmation.py`.

**Cost and limits.** Hosts on shared storage count as separate until the next publication, if one of
them saw a stale cache or missed a whole change that left no ctime. If the leader's own clone
changes, and the leader fails before the next round of checks, the drift still ends.
