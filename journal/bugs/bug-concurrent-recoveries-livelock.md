# Two concurrent repairs never ended

**Found by** an independent tester (a model).

**How it showed.** Two `override-quorum` commands, or two `reconcile --repair` for one site, both ran until one was killed.

**Cause.** The leader kept one recovery per site. Each command's poll had another request id, and so restarted it.

**Fix.** Each request id has its own run. Beyond four active runs for a site, a further one waits.

**Rejected.** Letting the second command join the first run would report a result from before that command began.

**Test.** `tests/coordinator/test_concurrent_recoveries.py`.

**Cost.** Concurrent runs read the same audit trails, and can seal the same releases.
