# A point that a query wrote was read as a thousands separator

**Found by.** An independent tester (a model).

**Symptom.** With `--decimal-separator ,`, `parse_number(replace(amount, ',', '.'))` loaded 1.25 as 1250.

**Cause.** The option describes the files, but applied to rewritten, computed and constant text too.

**Fix.** With that option, the load refuses to parse text to which the query may have added a point.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** The query must drop its `replace`, which the parser makes unnecessary.
