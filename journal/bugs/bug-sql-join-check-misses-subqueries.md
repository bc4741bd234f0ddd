# A join of two formats passed the check inside a subquery

**Found by** an independent tester (a model).

**How it showed.** With `visit_id` as 1 in one input and 00001 in another, a query with `IN`, a CTE, a subquery, a view or a second
`USING` loaded zeros.

**Cause.** The check guessed a column's input from its name, and gave up if two inputs had that name.

**Fix.** `ingest/sql/joins.py` resolves names by SQL's scoping rules, and carries each column's inputs through aliases, stars, set
operations, CTEs and views. Comparing all candidates of a name was not chosen, since it refuses two unrelated `id` columns.

**Open.** A column is not traced through an expression, `COLUMNS`, a macro, `PIVOT`, or a table that `INSERT` or `UPDATE` writes.

**Test.** `tests/ingest/sql/test_sql_joins.py`, which passed with DuckDB 1.5.6 and 2.0.1.
