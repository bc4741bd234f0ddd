# Estimates lost warnings, missed a refusal, or got 500

**Found by.** An independent tester (a model).

**Symptom.** The client showed no warnings. An estimate did not foresee that a site's snapshot lacked a
new column. An epsilon of 1e16 under a statistic cap got 500.

**Cause.** The client's structure had no field for warnings. No check compared columns with each
snapshot's schema. The cap's check parsed epsilon squared over 2 with the limit of an input.

**Fix.** The client keeps and prints warnings. The estimate reads each snapshot's schema. The cap is
compared as a decimal; entries under `rules_version` 0 keep their old result.

**Test.** `tests/coordinator/api/test_request_forms.py` and `tests/client/test_client.py`.
