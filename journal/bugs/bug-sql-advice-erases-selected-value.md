# The remedy for a possible subtotal made the selected value null

**Found by** an independent tester (a model). No release had it.

**Symptom.** `max(v) FILTER (name = 'Total cholesterol')` beside `count(*)` was refused, because that test had no lower
limit. With the recommended `WHERE name IS DISTINCT FROM 'Total cholesterol'`, 0 patients were above 200, instead of 200.

**Cause.** The check of a label that only one aggregate names used the advice for a label that the query does not name.

**Fix.** If the query names the label, the error recommends a `FILTER` on the other aggregates.

**Test.** `test_recommended_exclusion_keeps_the_selected_value` in `tests/store/test_sql_open_issues.py`.

**Open.** The refusal itself, since `count(*)` beside `FILTER (name = 'Total score')` has the same form. Ordering `BOS-01`
and `NYC-01`, which have the format of months, is also refused. Both have an expected failure in that file. No fix was tried.
