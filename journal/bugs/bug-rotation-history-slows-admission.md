# A repeated report became slower with each rotation

**Found by** three independent testers (models).

**How it showed.** From the 257th network snapshot on, a report of 50 counts blocked every replica for a second.

**Cause.** To find whether a draw was charged, the ledger read every network snapshot on which its statistic
had been charged. A new snapshot is in none, and the walk defeated a cache of 256.

**Fix.** From its second charge on, a statistic has one record with a bitmap per site, indexed by that site's
snapshots. An old list is converted by its next charge. A record per draw was rejected, because a report would
need 50,000 reads at 1,000 sites. Stopping the walk at a snapshot's age does not bound a pinned request.

**Test.** `tests/coordinator/test_bounded_work.py`, at 10 and 1,000 past snapshots.

**Cost.** One bit per site, snapshot and repeated statistic, and one walk of an old list after the upgrade.
