# A repair charged the quota for an abandoned release

**Found by** the simulator: seed 61019644 of `two_sites_pooled_drops` at ab58379a. Seed 62000204 of `swarm` at 648d88a1 has the same cause.
The note on seed 10080881 describes the same order of events.

**Symptom.** An analyst's quota had the cost of a release that the operator had abandoned. The budgets were right.

**Cause.** The dropped site had committed, with a signed decision that names the analyst. It returned, and a repair read it before the
settlement was logged. The repair infers an abandonment from the aborts of two sites that have committed. Here the others were in
doubt, and had no commit. The two rollbacks only started the repair; `network repair` does the same without any.

**Fix.** The log has the fact. When `CopyReleases` applies, a charge costs no quota if its attempt is decided, unsettled at
that site and exempt. Leaving the charge to the settlement would not do, since a rollback can lose a settlement that the site has forgotten.

The first fix still charged a release whose document the repair recovered. Seed 63100290 of `repairs_with_drops` at cbf5e2d6 showed that the
quota then depended on whether the repair or the settlement came first.

**Tests.** `test_repair_before_the_settlement_of_an_abandoned_release_costs_no_quota` and
`test_late_document_of_an_abandoned_release_costs_no_quota_before_the_settlement`.

**Cost.** None. It applies from `rules_version` 3.
