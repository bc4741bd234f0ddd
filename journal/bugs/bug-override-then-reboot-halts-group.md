# After an override and one more reboot, the returning replica keeps its group halted

Found by an independent tester (a model). A is down with its witness, an override commits at B and C, C reboots, and A returns. No leader commits, and A's
status advised emptying B and C, which loses the changes confirmed since the override. **The advice is fixed. The halt is open.**

**Cause.** Since [the fix for abandoned restores](bug-abandoned-restore-without-reboot.md), A discards its entries only after the leader's commit in its
current term. With C untrusted, that commit needs A.

**Fix of the advice.** The status names A as the replica to empty after an override or a restore without it, and the runbook says so again. It does this for
any number of rejected peers, since C may be down or may never have led.

**Rejected: discard if every peer has the other history with a term gap, and one is trusted.** A witness trusts any disk with a later term and log, so also
one from an abandoned restore. If B mounts such a disk without a reboot, and C mounts one after a reboot, A observes the same terms and trust as above, but its
entries are the confirmed ones. A sound rule needs a recorded fact that distinguishes the two cases.

**Tests.** In `tests/consensus/test_history.py`: `test_replica_that_missed_an_override_names_itself_as_the_one_to_empty`; the expected failure
`test_replica_that_missed_an_override_rejoins_after_another_replica_has_rebooted`; and, for the rejected rule,
`test_replica_keeps_its_entries_if_both_peers_have_disks_of_an_abandoned_restore`.
