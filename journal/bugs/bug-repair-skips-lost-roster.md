# A repair omitted the lost roster after a backup of old disks

**Found by** an independent tester (a model).

**How it showed.** The coordinator's disks returned to before a drop. The operator backed it up, restored that backup and
repaired, as the runbook says. Every command exited 0, but the old roster stayed active, and the sites refused each release.

**Cause.** A restore marks every roster that the sites' views list, and that is not proposed, as a withdrawn proposal.
These views were newer than the rest of the state, so that included the lost active roster.

**Fix.** The marks do not apply if the repairing site has unpinned the active roster, which proves that a later one became
active. `cluster status` now reports a lost roster change.

**Test.** `test_roster_is_recovered_from_a_backup_of_old_disks` in `tests/coordinator/test_lost_rosters.py`.

**Cost.** None.
