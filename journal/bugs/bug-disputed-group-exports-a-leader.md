# A disputed group exported `has_leader` 1

**Found by** an independent tester (a model), who saw it once. The test reproduces it on real processes.

**How it showed.** A group whose replicas differ without a majority answers nothing, but the critical alert `StickystatsNoLeader`
could not fire.

**Cause.** The metric reported Raft's leader, and a disputed replica still leads the log.

**Fix.** A disputed replica exports 0.

**Test.** `test_disputed_group_exports_no_leader` in `tests/recovery/test_divergence.py`.
