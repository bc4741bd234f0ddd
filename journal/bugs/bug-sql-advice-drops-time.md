# The advice for ordering timestamps dropped their time of day

**Found by** an independent tester (a model).

**Symptom.** `arg_max(glucose, collected)` was refused with "use parse_date(collected)". With that change, two results of
one day tied, and the morning's was loaded as the last.

**Cause.** The advice did not distinguish dates from timestamps.

**Fix.** For a column with times, the error recommends `strptime`, and says that `parse_date` drops the time. A query
that orders by `parse_date` still orders by day, as it says.

**Test.** `test_advice_for_timestamps_keeps_the_time_of_day` in `tests/store/test_sql_inputs.py`.
