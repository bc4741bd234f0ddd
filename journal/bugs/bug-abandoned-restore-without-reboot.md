# Replicas that had not rebooted still discarded entries for an abandoned restore

Found by an independent tester (a model). A group was stopped, restored, and then started from its original directory without a reboot. A disk of the
restored group won an election, and both trusted replicas set their confirmed changes aside.

**Cause.** The [first fix](bug-abandoned-restore-discards-entries.md) compared the restore's clock term with the replica's latest reboot, which was earlier.

**Fix.** No clock decides. A trusted replica refuses a conflicting leader, and asks it for a read. A leader answers only after a commit in its term, which
takes a trusted quorum that already has its history. Only then does the replica set its files aside. A returning disk is not trusted, so it cannot commit
without the replicas that refuse it. The messages are those of 0.7.0, and the time in the witness is deleted, with its failure under a skewed clock.

**Rejected.** Never discarding: the replica that an override bypassed would stay outside its group, although the group can no longer return to its entries.
The time of the latest commit instead of the reboot: it still trusts two machines' clocks.

**Cost.** After an override, a returning replica starts over one heartbeat and one round trip later.

**Left.** The disk's term still spreads, and has the effects of an override. Simulator seed 710238 overrides twice within 0.3 s, so its terms lack the gap that
marks an override, and the bypassed replica waits for an operator. It did so before this fix too. Later fixes: [the term](bug-abandoned-term-spreads.md), [the seed](bug-lost-history-has-equal-terms.md).

**Test.** `test_trusted_replicas_keep_their_entries_if_they_never_rebooted_since_the_restore`
