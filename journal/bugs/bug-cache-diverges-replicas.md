# A read filled a cache that `apply` used

**Found by** independent testers (models), after a restore, a repair and a quorum override.

**How it showed.** One replica admitted a pooled request that the others refused. Their attempt numbers
then differed, each later `Publish` was ignored on one side, and confirmed releases were 404 there.

**Cause.** The pooled threshold of a roster depends on whether the archive has the roster that a steward
approved. It was cached, reads filled the cache, and only a list of commands cleared it. `RecordNetworks`
and `UpdateSite` add rosters and were not on the list.

**Fix.** The list is inverted: every entry clears all caches, except an admission and the closing of
attempts. The other caches (budget headroom, smallest budget, policy groups) are cleared with it. Those of
rosters and network snapshots hold immutable records. A `Publish` that matches no attempt is now logged as
an error, and is a problem in `cluster status` until that release is saved or the replica restarts.

**Tests.** `tests/coordinator/test_determinism.py`. In the simulator, one coordinator replica serves reads
after every entry, and each entry of every group is applied again after a restart from a checkpoint
(`tests/simulation/replay.py`). A quarter of the default seeds now request pooled output.

**Cost.** One pass over the sites' policies after each administrative entry.
