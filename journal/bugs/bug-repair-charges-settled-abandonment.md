# A repair charged the quota for an abandoned release after its settlement

**Found by** the simulator: seeds 66003102 and 66008577 of `outages_with_restore`.

**Symptom.** A quota was one request too high. The budgets were right.

**Cause.** Both traces have the same order. The operator abandoned a decided release, and the dropped site settled it as refunded. That site
was then rolled back, and its audit trail had a commit of the attempt, dated before the drop. We infer that the old disk held an entry that its
group had discarded; a delayed call has the same effect. A repair copied the commit with its signed payer, because the
[earlier fix](bug-repair-charges-abandoned-release.md) knew of an abandonment only until the settlement, and only at the dropped site.

**Fix.** The drop records the numbers of the abandoned attempt and its predecessors in the archive. No copy of their commits costs quota.
The model is unchanged.

**Rejected.** An empty `UnsettledAttempt.payer` also marks a pooled attempt that was undecided at the drop. Lost entries can have published
that one, so it must be able to cost quota.

**Tests.** `test_commit_that_appears_after_the_refund_of_an_abandoned_release_costs_no_quota`, for a dropped and a remaining site, and the two
seeds. Its first version passed without the fix: two sites had committed, and the repair inferred the abandonment from their aborts.
It was not reproduced on real processes, which needs a commit that is delayed past a site's rollback.

**Cost.** One record of 10 bytes per abandoned attempt, from `rules_version` 3.
