# A repair moved a quota charge to another analyst

**Found by** an independent tester (a model).

**How it showed.** After a backup, one analyst paid 10 for a count. A site died and was dropped, and a second analyst
repeated the count for free. After the restore and repair, the first had spent 0 of 10, and the second 10 of 1.

**Cause.** Only the repeat could be recovered, and its analyst was charged for every draw that the coordinator lacked.
The same happened with no dead site if a site that was added in between repaired first.

**Fix.** Before it saves releases, a recovery reads each member's audit trail for earlier commits that the archive lacks.
A draw that one of those had committed is charged to that analyst, site by site.

**Rejected.** A commit's own cost does not say which of its draws were free. The vote that first computed a draw does
not name the payer either, since it may have been refunded.

**What failed.** At first that reading skipped every release that the run was about to recover. If a site then could not seal one,
a later analyst paid. Such a release now counts too.

**Test.** `tests/coordinator/test_first_payers.py`.

**Cost.** A repair that recovers releases reads each member's list of commits once more.
