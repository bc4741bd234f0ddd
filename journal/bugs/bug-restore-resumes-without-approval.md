# A restore resumed a site that had lost an approval again

**Found by** the simulator: seed 7412959 of `--preset two_sites`, at commit 89a06320. Requests were refused at no cost, until the
steward approved the active roster once more.

**Cause.** The site was rolled back a second time during its restore, and lost the roster that the restore had approved. `Resume`
checked only that the charges were still there.

**Fix.** `Resume` also names the expected rosters and the number of schema versions. Without them the site stays stopped, and
the command says to repeat the restore.

**Not built.** A ledger position in `Resume` would cover every step at once. But the steward reads a position in a call of its own,
which can follow the second rollback too.

**Test.** `test_restore_does_not_resume_without_an_approval_that_a_second_rollback_lost`.
