# Exemptions let `--sql` read an undeclared marker as a value

**Found by** independent testers (models). 0.5.0 had the same wrong counts.

| Symptom | Cause | Fix |
|---|---|---|
| `v <> 'N'` counted `NULL`, and `DISTINCT` separated `NA` from NULL, beside an unrelated `nullif`. | Any comparison with the marker exempted its column. | `ExclusionTracer` exempts only the values that a filter, `CASE`, `AND` or `OR` has removed it from. |
| The ward `NULL` joined with the ward `NULL`. | Joins of words were exempt. | They are checked, side against side. So is `left(code, 1)` against a real `N`. |
| A self-join with `IS NOT DISTINCT FROM` separated `NA` from NULL. | It was exempt, since a correlated subquery's plan has one. | It is checked as a grouping is. |
| So did a grouping by `lag(v)`, a list's element, or a column after `ROLLUP` or an inserted NULL. | Only outer joins, set operators and `CASE` counted as adding NULL. | Every function does, except listed ones. It is traced per value, not per input column. |

**Wrong guess.** Treating each column of a table that is written twice as nullable refused `GROUP BY id` on a correct export.

**Test.** `test_sql_marker_exclusions.py`, `test_sql_null_markers.py` and `test_sql_known_wrong_counts.py` in `tests/store`.

**Cost.** A real `NA` on both sides of a join needs `--exact-spelling`, and `x = 'NA'` no longer declares a value for other
expressions. A query needs `--null` if it removes the marker by `DELETE`, `UPDATE` or a subquery, or in another untraced way.
