# Repeats of a 1.5 KB request took 2 GB

**Found by** an independent tester (a model). 400 concurrent repeats of a request with 3.6 MB of
definitions got 503 and replaced the leader.

**Cause.** Each call carried the definitions from the front end's cache to the replica, and each new
idempotency key needed an `Admit` with all of them. The rate limit counts only the body.

**Fix.** If the definitions exceed 32 KiB plus four times the body, the replica caches one copy with its
digest. A saved release's new key is logged as a `BindIdempotencyKey`, without definitions. An analyst
submits other such entries one at a time.

**Test.** `tests/integration/test_large_definitions.py`. In the tester's script, all 400 repeats now get
200, at a peak of 104 MB.

**Cost.** A new entry type, and a cache of 16 MiB. A repeat of a pending release still logs its
definitions.
