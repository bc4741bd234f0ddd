# A published release of a lost dataset got 404

Found by an independent tester (a model). The coordinator was restored from a backup that predates a dataset, while a site
that is only in that dataset was down. `GET` and `DELETE` of a charged release answered 404, and the status had no problem.

**Cause.** A gate waits for the members of its roster, and a recovered dataset has none. The case that had covered this was
[deleted](bug-withdrawn-first-roster-closes-gate.md), because it inferred a lost roster from an approval.

**Fix.** An unknown release id has no dataset, so it now waits for sites instead of rosters: each one that has not reported
since the rollback, is not yet repaired, or whose values a repair needs. The status names them. Removing a site ends its wait.

**Rejected.** Reinstating the deleted case for recovered datasets. It misses a dataset whose only site is down, since nothing
is recovered then, and it closes the gate permanently if the lost roster had been withdrawn.

**Cost.** After a rollback, a dropped site that stays down turns unknown release ids into 503 until it is removed. Other 404s
do not wait for it.

**Left.** If every site of the lost dataset joined after the backup, the coordinator cannot know of it until one is invited again.

**Tests.** `test_unknown_release_waits_for_a_site_of_a_lost_dataset`, `test_unknown_release_waits_for_no_removed_site`
