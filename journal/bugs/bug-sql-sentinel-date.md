# `--sql` counted `1900-01-01` as present

**Found by** an independent tester (a model).

**Symptom.** `death_date IS NOT NULL` was true for the date that SQL Server makes of an empty text, as in 0.5.0.

**Cause.** Only invalid dates were markers.

**Fix.** `IS NULL`, `<> ''`, `coalesce` and `count` refuse that text in a column of dates, and name both options.

**Test.** `test_sentinel_date_is_not_present` in `tests/store/test_sql_marker_exclusions.py`.

**Cost.** One scan of each such column. A real `1900-01-01` in it needs `--exact-spelling`.

**Open.** Once parsed or typed, and in a comparison or a direct load, it is a date. No fix can be complete: an export can use any
valid date as its marker, and then has the bytes of an export in which that date is real.
