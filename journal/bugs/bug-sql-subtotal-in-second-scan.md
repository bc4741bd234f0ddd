# `--sql` counted `Total` rows that another part of the query excluded

**Found by** an independent tester (a model).

**Symptom.** With `WHERE ward <> 'Total'` in one CTE, `count(*)` in another counted the subtotals, as in 0.5.0. So did
`count(DISTINCT ward)` and `count(*) FILTER (ward <> 'ICU')` beside an aggregate that excluded them.

**Cause.** The constants that name a label were stored per column. DISTINCT aggregates, and those with any literal, were exempt.

**Fix.** `ScanTracer` follows each scan to each aggregate, through CTEs and tables. A label is covered only if every such path
compares the column with it, selects values of the column, or groups by it. Otherwise the rules for a phrase apply.

**Test.** `tests/store/test_sql_aggregated_scans.py`.

**Cost.** One more pass over each plan. An aggregate that excludes the subtotals by another column can be refused.

**Limit.** A label that some part of the query names is refused only if it is a known phrase and its rows resemble subtotals.
Aggregates of aggregates are not checked. [`ELSE`, and `min` and `max` of text](bug-sql-subtotal-in-else.md) were fixed later.

**Independent checks.** Testers (models) found exponential time on chained statements, and refusals of `PARTITION BY` the label and
of `any_value` of a joined table. All three are fixed.
