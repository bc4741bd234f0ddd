# A dropped site's commit cost no quota

**Found by** an independent tester (a model) from reading, and shown on real processes by another. Version 0.5.0 has it too.

**How it showed.** A site committed, was dropped, returned and rotated. An analyst with a quota of 1 caused a cost of 2 there.

**Cause.** The settlement recorded the site's charge without its analyst.

**Fix.** The record of an unsettled attempt has its payer. Pooled commits stay exempt.

**Test.** `test_commit_of_a_dropped_site_counts_towards_the_quota_after_its_return`. The simulator's model had the same omission.

**Independent check.** A third tester (a model) found that a merged and refunded request was charged at a second drop, so the payer
is now recorded at each site's drop.

**After a restore.** A repair exempted every unpublished commit, so a coordinator's restore lost that quota charge. The
settlement's abort now names the payer, the site's `unpublished` event keeps that name, and the repair reports it:
`test_repair_recovers_the_quota_charge_of_a_settled_commit`. The simulator's model requires that name too.
