# A query counted a copy of a part twice

**Found by.** An independent tester (a model).

**Symptom.** `visits-2023 - Copy.csv` in a table's directory gave 100 patients two visits, instead of 40.

**Cause.** Only files named like the table were checked for copies.

**Fix.** Two parts with rows must differ in content, unless they are Hive partitions, and in more of their name than a
marker such as `Copy`, `old` or `(1)`.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** Parts of equal size are read once more. Equal real parts must be merged.
