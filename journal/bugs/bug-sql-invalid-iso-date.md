# A query ordered `0000-00-00` as the earliest date

**Found by.** An independent tester (a model).

**Symptom.** `death_date < '2024-01-01'` counted 100 deaths for 10 in a MySQL export.

**Cause.** The guard accepted every text with the form of an ISO date.

**Fix.** Ordering is refused if any such value is no valid date, also after `left`. `parse_date` or `--null` then decides.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** One more scan of an ordered column of dates.
