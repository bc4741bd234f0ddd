# One failed write dropped the record of a coordinator's restore

**Found by** an independent tester (a model).

**How it showed.** One `pwrite` to the staged database failed with EIO or ENOSPC. `backup restore` exited 0, but no token
was suspended, `--removed-site` was ignored, and no repair recovered a lost dataset or roster.

**Cause.** The restore committed its change to the WAL, and relied on the WAL checkpoint in SQLite's `close`, which
ignores errors. It then copied only the database file.

**Fix.** SQLite deletes the WAL only after a successful checkpoint, so the restore fails if the WAL remains, and can be
repeated. A site's restore writes only in `open`, whose checkpoint is explicit, and `backup create` verifies its copy.

**Test.** `test_coordinator_restore_fails_if_the_wal_checkpoint_fails` in `tests/recovery/test_backup.py`.

**Cost.** None.
