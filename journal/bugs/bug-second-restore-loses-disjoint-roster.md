# A backup of a rolled-back coordinator made its lost roster unrecoverable

**Found by** an independent tester (a model).

**How it showed.** Old disks lacked a dataset, or a roster that replaced every site. The operator backed them up and
restored that backup. Every repair exited 0, but the dataset had no roster, or the dropped sites served again. A backup
between a restore and its repair had the same effect.

**Cause.** A restore marked each roster in the sites' views as obsolete, although views that are logged after a rollback
include the lost rosters. The [earlier fix](bug-repair-skips-lost-roster.md) needed a site that is in both rosters.

**Fix.** Each dataset records its obsolete rosters when a rollback is first detected, which precedes the newer views. Later
rollbacks keep that list until the operator changes the roster, since that change overrides the lost ones.

**Tests.** `test_disjoint_roster_is_recovered_from_a_backup_with_newer_views` and
`test_roster_change_between_two_rollbacks_overrides_the_lost_roster` in `tests/coordinator/test_lost_rosters.py`.

**Cost.** One optional field per dataset in the replicated state. A repair can report an unrecovered approval again
after a further restore.

**Still open.** The search for the same mistake found another case, in one process only. A site approves a roster that
replaces every site, the operator withdraws it, and the entries that a restore loses propose and activate it again. Both
proposals have one id, so it stays obsolete. No fix was implemented: accepting a release as proof would also activate a
lost roster that the operator had overridden. `test_disjoint_roster_is_recovered_if_the_backup_has_its_withdrawal` is
an expected failure.

**Regression, partly fixed.** An independent tester (a model) let one restore lose a roster change, overrode that change
without a repair, and let a second restore lose the override. The repair activated the overridden roster. It now prefers a
roster that only the latest lost entries had, and reports a conflict. An override that leaves no new roster in any view,
such as a withdrawal, is still missed. In that tester's 485 random histories, the fix corrected 44 results and made 9 wrong.
It is kept, since the old bug needed only one rollback and the runbook's own procedure.

That preference at first also counted the view of a site that was down at the backup, and so chose a wrong roster in 29 of
another tester's 600 histories with one rollback. Such a view no longer counts, and all 600 are right.
