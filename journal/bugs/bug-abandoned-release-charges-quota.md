# An abandoned per-site release cost its analyst's quota

**Found by** an independent tester (a model), in 0.7.0.

**How it showed.** The operator replaced every site and abandoned a decided release. The analyst got `roster_changed` and no
document, and its quota was charged once a dropped site had settled. The documents promise no quota.

**Cause.** `add_unsettled_attempt` exempted pooled attempts, as a proxy for abandoned ones. A per-site release with no
remaining site is abandoned too. The simulator's model had copied that rule from the code.

**Fix.** The sweep passes the fact. From `rules_version` 3 an abandoned attempt has no payer, also at a site that an earlier
drop removed and that has not settled yet. A charge that such a site settled before the abandonment stays. The model now
forbids a quota charge for any abandoned attempt, and allows none or the analyst for its predecessors.

**Test.** `test_abandoned_per_site_release_costs_no_quota` in `tests/coordinator/state/drops/test_held_drops.py`.
