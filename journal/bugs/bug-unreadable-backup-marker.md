# A read error in a restored site's marker stopped every start

**Found by** an independent tester (a model).

**How it showed.** With `EIO` on `restored-backup.v1`, at any time after a restore, the replica exited.

**Cause.** Only a missing file was handled.

**Fix.** The replica starts. Every restore begins with a cold start, so a leader without a readable marker records a restore after any cold start.

**Test.** `tests/site/test_backup_marker.py`.

**Cost.** After a reboot, such a leader adds "a backup may have been restored" to the audit trail.
