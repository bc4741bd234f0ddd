# A rolled-back coordinator replaced a newer backup

**Found by** an independent tester (a model).

**How it showed.** The coordinator returned to disks that were older than its backup, and `backup create` replaced that
backup. A release with a site that had left the network was then unrecoverable.

**Cause.** Only a site's backup checked for a rollback.

**Fix.** A coordinator's state cannot show that a repair is complete, since a site may never return. So if it records a
rollback or an open reboot check, the command reads the existing backup, and refuses if that has data which the new one
lacks. The runbook now prefers a backup that is newer than the disks.

**Faults of the first fix,** found by an independent tester (a model). It took any different quota for a loss, so a quota
change and a reboot made scheduled backups fail; a quota now has a version. A mistaken `confirm-sites` hid old disks from
it; the state now records that a check was skipped. A killed comparison left the earlier backup's keys on disk; it now
extracts only the ledger.

**Test.** `test_rolled_back_coordinator_never_replaces_a_newer_backup` in `tests/recovery/test_cold_start.py`.

**Cost.** The comparison extracts and scans the existing backup, which needs space for a second copy of the ledger.
After a change of passphrase, such a coordinator's operator must move the existing file once.
