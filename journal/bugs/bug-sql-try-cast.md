# `TRY_CAST` erased valid values

**Found by.** An independent tester (a model).

**Symptom.** Db2's `2024-01-31-08.30.00.000000` became NULL, as did 3000000000 cast to `INT`.

**Cause.** The guard judged a cast by the text's form, and never ran it.

**Fix.** It now tries the cast on every ISO date, and on the least and greatest number of each format.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** One more scan of a column that is cast to a date.
