# An estimate added the costs of different sites

**Found by** an independent tester (a model).

**Symptom.** An estimate's `cost` was 0.00004, while no site charged more than 0.000022.

**Cause.** It summed every statistic that some site had yet to charge. A quota counts the most at any one site.

**Fix.** `cost` is the maximum of the amounts that admission reserves. Each statistic keeps its own `cost`.

**Test.** `test_estimate_has_the_highest_cost_at_any_site` in `tests/coordinator/api/test_repeats_across_schemas.py`.

**Cost.** None.
