# `--sql` crashes on a column's `DEFAULT` or `CHECK`

**Open.** Found by an independent tester (a model).

**How it shows.** `CREATE TABLE u (id TEXT, x INT DEFAULT 0)` with an `INSERT` raises `KeyError`, as in 0.5.0. So does
`CHECK (x >= 0)`. Nothing is loaded.

**Cause.** The tracer reads the `value` field of each constant in a plan, and a constant in a column's definition has none.
No fix was tried.

**Test.** `test_column_definition_with_a_constant_loads` in `tests/store/test_sql_open_issues.py` is an expected failure.
