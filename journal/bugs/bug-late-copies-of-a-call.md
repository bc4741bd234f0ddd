# A late copy of a call undid a later write, or charged a refused request

**Found by** an independent tester (a model). A follower that was paused during an administrator's write applied it
after a later, confirmed one, so a quota of 0 came back as the earlier value. A hedged request that one replica had
refused was admitted when its first copy arrived.

**Cause.** Duplicates were dropped per proposing replica only, and the client's copies went to different replicas.

**Fix.** The client and the operator's commands name each call, and the log entry carries that id
(`coordinator/state/calls.py`). A later copy gets the recorded outcome. A token is generated per copy, so the highest
copy replaces an earlier copy's token, which also lets a creation survive a restart. The cost is
one record per logged call.

**Test.** `tests/integration/test_call_copies.py`.

A deadline in the entry was rejected because it needs agreeing clocks, and a version check at the replica because it
misses a copy that is delayed before the replica reads it. An HTTP client that retries without the header is not
protected: two calls without a common id cannot be told from two intended writes.

A quota change for an unknown name is logged, so that its late copy is refused too. The first version logged an empty
change, which returned 200 without effect if the analyst was created meanwhile. An independent tester (a model) found
that (`tests/coordinator/api/test_quota_race.py`).
