# A query compared a column with a text that had become NULL

**Found by.** An independent tester (a model).

**Symptom.** With `--null NA`, `test = 'NA'` for sodium counted 0 of 40 patients. `death_date = ''` counted 0 of 90.

**Cause.** Staging replaces tokens and empty fields with NULL, and nothing compared them with the query's constants.

**Fix.** `=` and `IN` are refused for a constant that was replaced in that column. Negations, `nullif`, `coalesce` and an
alternative `IS NULL` miss no row, and are accepted.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** Such a query must use `IS NULL`, or give the token its columns.
