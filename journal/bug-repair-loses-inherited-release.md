# A margin was charged again after a drop and a coordinator's repair

**Found by** an independent tester (a model). A request with a margin was pending at a drop, and kept its cost. After the
coordinator's restore and repair, the release read back by its id, but its repeat was drawn and charged again.

**Cause.** The record that leads a repeat to the earlier cost existed only at the coordinator.

**Fix.** The recovery restores that record if the site's audit trail has a vote on the same statistics with more sites.

**Test.** `test_recovered_release_keeps_the_context_from_before_a_drop` in `tests/coordinator/test_successive_restores.py`.
