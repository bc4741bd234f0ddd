# `--sql` crashed on a column's `DEFAULT` or `CHECK`

**Found by** an independent tester (a model).

**Symptom.** `CREATE TABLE u (id TEXT, x INT DEFAULT 0)` with an `INSERT` raised `KeyError`, as in 0.5.0. So did
`CHECK (x >= 0)`.

**Cause.** The plan of a write includes the table's definition, whose expressions are not bound. The tracer read them as bound.

**Fix.** The tracer skips the definition. A write's plan has the bound defaults, and a `CHECK` can only stop the load.
That alone would have left a default that `MERGE` writes untraced. `ADD COLUMN ... DEFAULT '7.0'` already was, so its
join with `7` counted nobody. Both are now traced.

**Test.** `test_column_definition_with_a_constant_loads` and `test_default_text_is_checked_like_other_constants` in
`tests/store/test_sql_open_issues.py`.

**Limit.** `ADD COLUMN` with a computed default is refused with DuckDB's error, since DuckDB cannot serialise its plan.

**Open.** With DuckDB 2.0.1, a generated column that only calls a parser is refused, as it was before this fix: the plan wraps
its expression in a cast. `test_generated_column_with_only_a_parser_loads` is an expected failure. No fix was tried.
