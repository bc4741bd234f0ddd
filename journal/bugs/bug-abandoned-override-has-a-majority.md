# An abandoned override and one rebooted peer made a trusted replica discard confirmed changes

**Found by** a model that read [an unreleased fix](bug-override-then-reboot-halts-group.md). An independent tester (a model) showed that it needs no override if the copy leads.

**Symptom.** B started with the disk and the witness of an abandoned restore that had an override or an emptied disk, and C rebooted. The trusted, current A
discarded its entries. Before that fix, the group halted.

**Cause.** A yielded to an uncommitted majority with one trusted member. The exception for restores inferred them from the last term gap and from a marker in
the leader's directory. An override adds a later gap, and neither an emptied directory nor a copy has the marker.

**Fix.** A trusted replica discards committed entries only after the leader's commit in its term. The exception for restores is deleted.

**Rejected.** Not counting a follower that has discarded entries or started empty since it was last trusted. A prototype, in which the leader read that fact
directly from the test cluster, passed 4 of the 6 failing cases, and resumed after a real override. It lost data in the 2 where C also has a disk of the
abandoned history. C then discards nothing, and B and C are exactly as after a real override and a reboot of C, so no fact that they record can help.

**Test.** `test_replica_keeps_its_entries_if_a_rebooted_peer_copies_a_trusted_abandoned_restore` and `test_*_copy_of_an_abandoned_restore_leads` in `tests/consensus/test_history.py`. In one run
each on processes, with an abandoned override, A set its files aside before the fix and kept them after it.

**Cost.** The [halt after an override and one reboot](bug-override-then-reboot-halts-group.md) is open again.
