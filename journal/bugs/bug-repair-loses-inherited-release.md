# A margin was charged again after a drop and a coordinator's repair

**Found by** an independent tester (a model). A request with a margin was pending at a drop, and kept its cost. After the
coordinator's restore and repair, the release read back by its id, but its repeat was drawn and charged again.

**Cause.** The record that leads a repeat to the earlier cost existed only at the coordinator.

**Fix.** If the dataset has had more sites than a recovered release, a repeat also looks for that release at the cost for
up to three more sites, and for all of them. Its own number of sites comes first. Any such release meets the margin.

The first attempt looked for an earlier vote in the audit trail. It passed in one process and failed on a real cluster, where no
prepare is sent while a site is down.

**Cost.** A request on such a snapshot is canonicalized up to five more times.

**Test.** `test_recovered_release_keeps_the_context_from_before_a_drop` in `tests/coordinator/test_successive_restores.py`.
