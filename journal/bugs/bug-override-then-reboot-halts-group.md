# After an override and one more reboot, the returning replica keeps its group halted

Found by an independent tester (a model). A is down with its witness, an override commits at B and C, C reboots, and A returns. No leader commits, and A's
status advised emptying B and C, which loses the changes confirmed since the override. **The advice is fixed. Since 0.9.0 the halt is
[specified](../two-histories.md), and `cluster resync` ends it.**

**Cause.** Since [the fix for abandoned restores](bug-abandoned-restore-without-reboot.md), A discards its entries only after the leader's commit in its
current term. With C untrusted, that commit needs A.

**Fix of the advice.** The status names no replica, and the runbook has the operator move a disk aside instead of deleting it. An earlier
fix named A first, which loses confirmed changes if the override was abandoned: A has the same state in both cases. On real processes, the
runbook's steps ended the halt in 1.9 s, with the analyst from after the override, and the ledgers agreed (one run).

**Withdrawn.** A discarded its entries once a majority stored the leader's first entry, and one of that majority was trusted. That ended the halt, which the
simulator showed in 22 of about 55,000 seeds. But it lost confirmed changes, [in two ways](bug-abandoned-disk-counts-as-trusted.md) and then
[in a third](bug-abandoned-override-has-a-majority.md), where B and C have the same disks and witnesses as here.

**Rejected.** Asking whether the other history has a boot of A after the fork. That misses an abandoned override too.

**Tests.** In `tests/consensus/test_history.py`: `test_replica_that_missed_an_override_reports_the_conflict`, and the expected failures
`test_replica_that_missed_an_override_rejoins_*`. Seed 118 of the simulator's `swarm` showed the halt at 435d5486. Later messages
changed its schedule, so it passes, and is in the suite's range of seeds again. That fixed nothing.
