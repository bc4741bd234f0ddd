# Light releases came to wait for a queue of heavy ones

**Found by** an independent tester (a model). Behind 500 queued heavy releases, light ones slowed to the
heavy rate after 16,384 of them.

**Cause.** A site remembered every attempt since the oldest open one, so the scheduler bounded overtaking.
A queued attempt already has its number.

**Fix.** A site that remembers many attempts asks for a sparse floor, which lists the open numbers, and
forgets the others. The scheduler's bound is gone. A forgotten number stays closed whatever a later
list says, or a cheating coordinator could revive a vote that it has aborted.

**Rejected.** Aborting and readmitting old queued attempts gives up their reservations, and a change of
leader between the two steps looks like a rollback. Renumbering them leaves no tombstone at the sites.
A union of closed ranges can be grown without bound, whereas a list of open numbers is replaced.

**Tests.** `test_light_attempts_never_wait_for_a_queue_of_heavy_ones`, `tests/site/test_sparse_floor.py`,
and simulator seeds with a threshold of 0.

**Cost.** One more log entry at each site per 16,384 attempts that overtake an open one.
