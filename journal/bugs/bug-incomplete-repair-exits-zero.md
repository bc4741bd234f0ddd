# `cluster reconcile --repair` exited 0 with releases unrecovered

**Found by** a reviewer (a model).

**Symptom.** The command printed "committed releases are not recovered" and exited 0, so a script went on.

**Cause.** The exit status depended only on the comparison of charges. Those agree even without the documents,
since the repair reports the remaining draws on their own.

**Fix.** A site counts as failed if its recovery reports any problem.

**Test.** `tests/recovery/test_lost_releases.py` asserts the exit status of every repair.

**Cost.** A repair that needs another steward's repair first exits 1, and must be repeated. After a restore
of both sides, a release whose snapshot neither has makes every later repair exit 1.
