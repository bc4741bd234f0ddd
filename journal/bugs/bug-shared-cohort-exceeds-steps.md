# Nine statistics on one cohort got 413

**Found by** an independent tester (a model). No released version was affected.

**Symptom.** In a new dataset, twelve means with one filter of six overlapping code lists exceeded the limit on steps.

**Cause.** The filter's expansion was cached, but was simplified again for each statistic, at about 120,000 steps.

**Fix.** A request caches each simplified subtree of its expansions. A cache of whole filters would miss a cohort
to which each statistic adds a condition. That case still failed at the 35th statistic, so these steps now count only
towards the limit of 4 million, and not towards the lower one of a short request. No canonical form changes.

**Test.** `test_statistics_share_the_work_on_a_cohort_of_overlapping_code_lists` in `tests/query/test_normal_form.py`.
