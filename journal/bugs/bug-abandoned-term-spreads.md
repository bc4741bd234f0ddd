# The term of an abandoned restore counted as an override

**Found by** an independent tester (a model).

**Symptom.** A group returned to disks from before a restore or an override. One newer disk started, and every token was suspended.

**Cause.** That replica deposed the leader with its clock term, and the state machines read the gap as an override.

**Fix.** A recovering replica does not answer a leader whose term is a gap below its own, and who has committed in that term. If that leader is still
in office after five election timeouts, it has a quorum, so the replica enters the lower term. An empty disk forgets its term too, so this is safe.

**Rejected.** Yielding at the first append: a leader that was paused during a real override would make a current replica discard its state.

**Tests.** `test_term_of_an_abandoned_restore_does_not_reach_a_running_group` and `test_rebooted_replica_keeps_its_term_*` in
`tests/consensus/test_history.py`; `test_disk_of_an_abandoned_override_suspends_no_token` on processes.

**Cost.** Such a replica starts over about 4 s later.

**Left.** Without a leader, or if its witness trusts it, the replica is in the state of a real override's survivor, and its term spreads. Ending
that needs both state machines to read overrides from a logged fact. `test_term_of_an_abandoned_restore_does_not_reach_a_starting_group` shows it.
