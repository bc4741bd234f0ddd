# A second quorum override reused a Raft term

**Found by** an independent tester (a model).

**How it showed.** A group was overridden, and later again from disks older than the first override. When the dead
replica returned, it won the election and erased a release and a quota change that had been confirmed since. With
equal terms it stayed a follower, and answered from the lost history.

**Cause.** An override added a constant to its disk's term, which is not above a term that an earlier override raised.

**Fix.** The new term is also at least the Unix time in microseconds. Elections raise a term far more slowly than that,
and the constant equals one second.

**Test.** `test_second_override_from_older_disks_has_a_higher_term` in `tests/consensus/test_recovery.py`.

**Limit.** The clock must be later than the previous override. If the disks and the clock both return to an earlier
time, the running replicas are in the state in which they made the first override, so nothing can order the two.
A random term was rejected: it prevents equal terms, but not a lower one.
