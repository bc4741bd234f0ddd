# A withdrawn first roster closed a gate permanently

Found by an independent tester (a model). The coordinator had once been restored. A steward approved a new dataset's first roster, and the operator
withdrew it. Every 404 of the network then became 503.

**Cause.** For a dataset without members, the gate took any site's approval for a lost roster change. An approval proves no activation.

**Fix.** That case is deleted. Such a dataset admits no request anyway, and `network repair` still names a roster that is approved but not active.

**Cost.** After a rollback that lost a whole dataset, the status no longer names its roster, and that dataset does not turn a 404 into 503.

**Test.** `test_withdrawn_first_roster_closes_no_gate_after_a_repair`
