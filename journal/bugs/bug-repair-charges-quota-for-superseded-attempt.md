# A repair charged quota for a superseded pooled attempt

**Found by** an independent tester (a model). After a restore and a repair, a quota of 1 showed 2 as charged.

**Cause.** A repair charges the analyst for every lost commit. A site did not log the abort of an attempt that it had
committed, so its audit trail could not tell a superseded attempt from a published one.

**Fix.** The site logs that abort once, as an `unpublished` event. The repair reports such a commit without its analyst.

**Rejected.** Inferring it from a later release of the same statistics. An analyst's repeat after the drop looks the
same, and must cost quota.

**Test.** `tests/coordinator/test_unpublished_commits.py`.

**Cost.** One log entry and one audit record per such attempt.
