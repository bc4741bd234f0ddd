# A retirement before `site restore` did not ask

**Found by** an independent tester (a model), on running clusters.

**How it showed.** `site retire` on a site that a rollback had stopped refused a saved release, and the other site stayed charged.

**Cause.** The command asked only about draws in doubt, which the ledger gets from the restore.

**Fix.** On a stopped site, it always asks.

**Test.** `test_steward_is_asked_before_a_retirement_refuses_a_saved_release` in `tests/site/test_site_restore.py`.

**Cost.** A script needs `--yes` there. A site that has not reached the coordinator since its rollback is not stopped, and does not ask.
