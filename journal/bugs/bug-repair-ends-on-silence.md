# A site's election, or a timeout, ends a repair early

Found by independent testers (models). Published releases stayed at 404, the dataset opened, and the status showed no problem.

**Cause.** A restored site computes its lost values again. Only the first query started those jobs, in one leader's memory, so the next leader
answered a poll with "nothing pending". A postponed vote and the coordinator's 300 s timeout had the same effect. The repair then reported lost
values, but only in its log, and finished.

**Fix.** Only a logged vote ends a repeat: every poll starts those that have none. The timeout ends the run, but not the site's repair, so the next run
continues. A cause that needs somebody's action is logged with `FinishRepair`, and the status shows it until a repair succeeds. A release that waits
for a dropped site is not listed, since its return starts a run, and nobody could dismiss the problem.

**Cost.** The dataset stays closed until that site has computed the values, or is dropped.

**Test.** `tests/coordinator/recovery/repair/test_repeats.py`
