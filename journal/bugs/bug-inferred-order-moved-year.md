# An inferred date order moved the year of `13-Feb-24`

**Found by** an independent tester (a model).

**Symptom.** Beside a file with `85/03/15`, a query read it as 2013. 0.5.0 was right.

**Cause.** `read_date` and the matching of `--null` tokens treated an inferred order as a declared one.

**Fix.** Only `--date-order ymd` puts that year first, as the manual says.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** None.
