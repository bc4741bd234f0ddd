# A retirement before `site restore` did not ask

**Found by** an independent tester (a model), on running clusters.

**How it showed.** `site retire` on a site that a rollback had stopped refused a saved release, and the other site stayed charged.

**Cause.** The command asked only about draws in doubt, which the ledger gets from the restore.

**Fix.** On a stopped site, it always asks. It also asks after a reboot or restore, until the coordinator has answered, since
the site cannot know of a rollback before that.

**Test.** `test_steward_is_asked_before_a_retirement_refuses_a_saved_release` and
`test_rebooted_site_asks_before_a_retirement_until_its_ledger_is_checked` in `tests/site/test_site_restore.py`.

**Cost.** A script needs `--yes` there. So does one on a rebooted site whose coordinator is unreachable.
