# An administrator could get a quota

**Found by** an independent tester (a model), in 28 of 60 concurrent pairs of a creation and a quota change. No released
version had it.

**Cause.** Only the API checked the role, and it had begun to pass an unknown name on to the log.

**Fix.** `apply` checks the role. It costs nothing.

**Test.** `tests/coordinator/api/test_quota_race.py`.
