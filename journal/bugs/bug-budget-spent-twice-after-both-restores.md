# A budget was spent twice after both sides were restored

**Found by** reading the design, and reproduced by an independent tester (a model): under a budget of 5, a
second release of 5 succeeded, and nothing reported it. A lost snapshot id could also be bound to other
rows, which reuses its pooled masks, and an earlier t returned.

**Cause.** Only the coordinator's copy of a position showed a rollback. A site did not know that it came from a backup.

**Fix.** `backup restore` leaves a marker, and the first leader logs it; an override of the quorum is logged
too. The coordinator has a random id that changes with each of its rollbacks, and every site logs it. If a
restored site meets an id that its ledger lacks, the coordinator was rolled back after the site's backup, so
charges may be missing from both. The site then refuses new draws and new snapshot ids, and forgets t, until
`site account` has lowered the total and retired the lost ids.

Editing the restored checkpoint would be simpler than a marker, but one restored replica that joined a
running group would then differ from its peers. The marker holds the backup's chain head, and has no effect
on any other ledger.

The first version asked only for the datasets in the backup. A backup from the first minute has none, so the
site now asks for every dataset that it joins later too.

**What cannot be fixed.** The amount is gone, so the steward states it. A cheating coordinator can keep its id.
For old disks, see `bug-old-disks-look-like-a-reboot.md`.

**Tests.** The last four of `tests/site/test_site_restore.py`, and the last of `tests/recovery/test_site_backups.py`.

**Cost.** A restored site neither serves nor publishes until it has reached the coordinator. It also asks
when the coordinator was restored and repaired between the site's backup and its restore; the answer is then 0.
