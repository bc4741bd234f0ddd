# A stopped or failed site replica stayed alive until its event delays ended

**Found by** an independent tester (a model), in 0.7.0: after SIGTERM or a failed write, the process kept its lock for up
to 362 s, so no supervisor restarted it.

**Cause.** The interpreter joined the draw threads, which were in a delay.

**Fix.** The scheduler's threads are daemons. Both reproductions now exit within 0.1 s.

**Test.** `tests/site/test_scheduler_exit.py`
