# `site restore` switched the drift check off

**Found by** an independent tester (a model). A restore changed the current snapshot to one whose store was
intact. Its source then changed, and releases still got 200, with a clean status.

**Cause.** Changing the current snapshot cleared its sources, and no sources meant nothing to check.

**Fix.** A restore keeps the sources if the ledger has the latest publication. Otherwise it records that
they are lost. New releases then get `data_drift`, and the status asks for `site publish` or `site unwatch`.
That includes a lost publication of the same id, which may have named other paths.

Rejected: leaving the sources with the coordinator, encrypted. The size of that list depends on the number
of part files, and so on the number of rows. Keeping each snapshot's sources at the site covers only
snapshots from before the rollback, and can watch a path that the steward has since replaced.

**Test.** `test_lost_sources_refuse_new_releases` in `tests/site/test_site_restore.py`.

**Cost.** After such a restore, releases are refused until the steward acts.
