# A quota showed too little after a dropped site's repair

**Found by** the simulator, in 2 of 1,500 seeds with a rollback of the coordinator.

**How it showed.** An analyst had caused 0.2 at a site that was then dropped. After that site's repair, the quota
showed 0.1. The amount per site was right, so no quota could be overspent.

**Cause.** `charged` was raised only to the maximum over the active roster. Only a repair charges any other site.

**Fix.** Such a site's amount counts too.

**Test.** `test_charge_that_a_dropped_site_reports_counts_towards_the_quota`.
