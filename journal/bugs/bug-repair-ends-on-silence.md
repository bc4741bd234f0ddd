# A site's election, or a timeout, ends a repair early

Found by independent testers (models). Published releases stayed at 404, the dataset opened, and the status showed no problem.

**Cause.** A restored site computes its lost values again. Only the first query started those jobs, in one leader's memory, so the next leader
answered a poll with "nothing pending". A postponed vote and the coordinator's 300 s timeout had the same effect. The repair then reported lost
values, but only in its log, and finished.

**Fix.** Only a logged vote ends a repeat: every poll starts those that have none. The timeout logs the site as awaited, so the next run
continues. A cause that needs somebody's action is logged with `FinishRepair`, and the status shows it until a repair succeeds. A release that waits
for a dropped site is not listed, since its return starts a run, and nobody could dismiss the problem.

**A regression.** The first fix withheld the site's `FinishRepair` at the timeout. That entry is per site, so one unreadable source kept all of the
site's datasets closed without end (found by an independent tester, a model). Now the timeout logs the cause and finishes the site. If the site reports
the dataset as blocked, the timeout is 10 s, and the operator starts the next run. Closing only that dataset would need new replicated state, and would
still turn every 404 of the network into 503.

**Cost.** The site's datasets stay closed until the timeout. After it, a release that is not recovered yet gets 404, and the status shows the cause.

**Test.** `tests/coordinator/recovery/repair/test_repeats.py`
