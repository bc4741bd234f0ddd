# After a repair, a pinned margin was charged again or returned another release

**Found by** an independent tester (a model).

**How it showed.** A margin was pending at a drop and kept its cost. The coordinator was restored and repaired.

1. Of 7 sites, 1 and later 4 were dropped. 4 of 5 pinned repeats were drawn and charged again.
2. Another analyst had requested the statistic at the smaller roster's cost. The repeat returned that document, for free.

**Cause.** No site records the site count for which a margin was resolved. The repair guessed 2, 3, 4, 5 and 7, but not 6.

**Fix of 1.** The repair also lists up to four sizes of the latest earlier rosters that contain the release's sites.

**Cost.** Up to four more canonicalizations per schema version for a margin on such a snapshot, and one scan of the
network snapshots per site's repair.

**Open.** Case 1 remains if the restore lost the larger roster, and no site had voted under it.

Case 2 remains. Suppose instead that the margin was sent after the drop, and the higher cost was requested explicitly.
The sites then hold the same two releases, and the other one is the right answer. So no rule of preference fits both
histories. A fix must add the contexts to the prepare, the audit event and the recovery queries. It was not attempted,
because that changes three formats.

**Test.** `tests/coordinator/test_recovered_margins.py`, with an expected failure for each open case.
