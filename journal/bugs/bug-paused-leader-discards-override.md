# A leader that an override had bypassed made both peers discard confirmed changes

**Found by** an independent tester (a model), in [an unreleased fix](bug-abandoned-term-spreads.md).

**Symptom.** A was paused, B and C confirmed changes after an override, and both rebooted. A resumed and was paused again. B and C then copied A.

**Cause.** They took two appends five election timeouts apart as proof of A's quorum. A pause extends a leader's quorum deadline, and delays the reading of an append.

**Fix.** `QuorumRequest` carries the replica's boot nonce and term, and the leader answers it after a quorum has confirmed a later round. The timeout is
deleted. Pre-votes are still dropped while the proof is pending: without that, one that arrived in the first round trip spread the term.

**Rejected.** The confirmed round number in each append: two delayed appends from before the override would pass. A `ReadRequest`: it counts its sender as a voter.

**Tests.** `test_rebooted_replica_keeps_its_term_*` and `test_quorum_proof_*` in `tests/consensus/test_history.py`.

**Cost.** Two message types, which only such a replica and its leader exchange.
