# A repair charged no quota if a restored site repaired first

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** An analyst spent a quota under version 0.5.0. After the upgrade, a site and then the coordinator were restored.
The repair exited 0 and recovered every document, but the analyst could spend the quota again (P4).

**Cause.** The recovery took the analyst only from the repairing site. A restored record of a release from before 0.6.0 has none.

**Fix.** If that analyst is empty, the recovery reads the vote of a member that still has its own commit.

**Test.** `test_recovery_takes_a_missing_analyst_from_another_site`, and the tester's script.

**Cost.** One more read of an audit trail, only for such releases. If every member was restored, nobody knows the analyst.
