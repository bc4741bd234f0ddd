# A repair exited 0 although a published release was lost

**Found by** an independent tester (a model).

**How it showed.** The coordinator and one site were restored to before a release. `cluster reconcile --repair` exited 0,
and the release was 404.

**Cause.** A commit that one member's audit trail lacked counted as never published, also if that member had lost time.

**Fix.** A site states whether it has lost time. If only such sites lack a commit, the repair reports it and exits 1.

**Test.** `test_budget_is_not_spent_twice_after_both_sides_are_restored` in `tests/recovery/test_site_backups.py`.

**Cost.** Each later repair reports such a commit too, until its request is sent again, also if it was never published.
