# A `Total` row counted in `ELSE`, and in `max` of text

**Found by** an independent tester (a model).

**Symptom.** Beside `FILTER (ward <> 'Total')`, `sum(CASE WHEN ward = 'North' THEN 0 ELSE 1 END)` counted the subtotal, and
`max(ward)` returned it, as in 0.5.0.

**Cause.** Any `=` on the label's column counted as a selection of other values. `min` and `max` of text were exempt.

**Fix.** A test selects only if the other rows fail a filter, or give NULL, or give 0 to an aggregate such as `sum`. The exemption
is removed. The same mistake was in `avg((ward = 'North')::INT)` and `FILTER (ward = 'North' OR v > 8)`.

**Test.** `test_sql_known_wrong_counts.py` and `test_sql_aggregated_scans.py` in `tests/store`.

**Cost.** If a real `Total` equals the sum of the other rows, `min(name)` needs a filter or `--exact-spelling`, as `count(*)`
does. An expected failure in `test_sql_open_issues.py` shows it. A flag that a subquery computes no longer counts as a selection.
