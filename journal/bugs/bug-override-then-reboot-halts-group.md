# After an override and one more reboot, the returning replica kept its group halted

Found by an independent tester (a model). A is down with its witness, an override commits at B and C, C reboots, and A returns. No leader committed, and A's
status advised emptying B and C, which loses the changes confirmed since the override.

**Cause.** Since [the fix for abandoned restores](bug-abandoned-restore-without-reboot.md), A discarded its entries only after the leader's commit in its
current term. With C untrusted, that commit needs A.

**Fix.** A discards them once a majority stores the leader's first entry, and one of that majority is trusted. Meanwhile A answers heartbeats without
acknowledging an entry, or the leader would step down while C catches up. The status names A as the replica to empty.

That rule was first rejected, because a witness trusted any disk with a later term and log, so also one from an abandoned restore. The witness now records
the [lineage](bug-lost-history-has-equal-terms.md) of a committed entry, and refuses such a disk. [Two holes](bug-abandoned-disk-counts-as-trusted.md) remained.

The simulator showed the halt in 22 of about 55,000 seeds, which all pass with this fix alone. My first version sent the leader's support only once the group
had applied protocol version 8, so a group that had not still halted (seed 920223 of `two_sites`). It now goes to every peer that supports that version.

**Left.** A replica of 0.7.0 neither sends nor reads that support. If B and C both reboot, A observes what it would if both had disks of an abandoned restore, so it keeps its entries and the group halts. A rule could
ask whether the other history has a boot of A after the fork. That misses an abandoned override, so it would lose confirmed changes.

**Tests.** In `tests/consensus/test_history.py`: `test_replica_that_missed_an_override_*`, of which the case of two reboots is an expected failure, and
`test_replica_keeps_its_entries_if_both_peers_have_disks_of_an_abandoned_restore`.
