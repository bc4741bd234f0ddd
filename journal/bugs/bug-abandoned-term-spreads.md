# The term of an abandoned restore counted as an override

**Found by** an independent tester (a model).

**Symptom.** A group returned to disks from before a restore or an override. One newer disk started, and every token was suspended.

**Cause.** That replica deposed the leader with its clock term, and the state machines read the gap as an override.

**Fix.** A recovering replica does not acknowledge a leader whose term is a gap below its own. It asks for a proof, with its boot nonce, which the leader
sends once a quorum has confirmed a later round. The replica then enters the lower term. An empty disk forgets its term too, so this is safe.

**Rejected.** Yielding at the first append: a leader that was paused during a real override would make a current replica discard its state.
A wait of five election timeouts [did the same](bug-paused-leader-discards-override.md).

**Tests.** `test_term_of_an_abandoned_restore_does_not_reach_a_running_group` and `test_rebooted_replica_keeps_its_term_*` in
`tests/consensus/test_history.py`; `test_disk_of_an_abandoned_override_suspends_no_token` on processes.

**Cost.** Such a replica starts over a few round trips later.

**Left.** Without a leader, or if its witness trusts it, the replica is in the state of a real override's survivor, and its term spreads. Ending
that needs both state machines to read overrides from a logged fact. `test_term_of_an_abandoned_restore_does_not_reach_a_starting_group` shows it.
