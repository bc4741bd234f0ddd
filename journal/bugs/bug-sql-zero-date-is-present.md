# `--sql` counted MySQL's `0000-00-00` as present

**Found by** an independent tester (a model).

**Symptom.** `death_date IS NOT NULL` counted 100 patients for 10, without a message, as in 0.5.0.

**Cause.** The [check for markers](bug-sql-undeclared-null-marker.md) knew only a fixed list of tokens, and skipped a column
whose values all have digits.

**Fix.** A zero date is a marker, with the year first or last and with an optional time. The error recommends
`--null COLUMN=TOKEN`, because staging refuses an unqualified token with a digit.

**Test.** `tests/store/test_sql_zero_dates.py`.

**Limit.** A valid date can be [a marker too](bug-sql-sentinel-date.md). `00000000` is a marker only among dates.
