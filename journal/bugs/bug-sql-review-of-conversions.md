# The checks of conversions in `--sql` missed some misreads and refused some correct queries

**Found by** an independent tester (a model), in a review of the fix of
[unchecked conversions](bug-sql-unchecked-conversions.md).

## Wrong counts

The tester showed these in-process. Each is now refused.

| Symptom | Cause | Fix | Still unchecked |
|---|---|---|---|
| `count(v)` counted the text `NULL` after `LEFT JOIN p ON ... AND v <> 'NULL'`. | `ON` was traced as a filter of both sides. | On a preserved side, it exempts only the join's own conditions. | |
| `nullif(left(v, 3), 'NULL')` returned `NUL`, as did `substr` and `regexp_replace`. `left(v, 3) <> 'NULL'` had the same mistake. | These functions were assumed to preserve a marker. | The check applies them to the marker. | `replace`, `regexp_replace` or `trim` with a computed argument, which are trusted so that `replace(v, chr(13), '')` loads |
| `coalesce(try_strptime(...), ...)` swapped day and month, or replaced a date with the default. | Each call was checked alone, and any other operand counted as an alternative format. | Calls on one text are checked as one list. Only an operand that reads the same input is an alternative. | Whether such an operand, if it is not `strptime`, parses the text |
| Removing `[^0-9]` made 510 of `5-10`. | Only a pattern that keeps the point was checked. | An ascending range of numbers below 1,000 is refused in a column with several formats. | `120/80`, and ranges of one format such as `10-20` and `20-30`, which resemble identifiers with a separator (expected failures) |
| `parse_integer` expanded the identifiers `1.23457e+11` and `1.234568E+11`. | Only Excel's default format was known. | Such a value is refused unless a value of its column has that many digits. | Mantissas of up to 2 digits, or up to 4 below 1e11, other than Excel's |
| `substr(v, 12, 2)` gave `8:` for `2024-01-05 8:30`. | Only the widths of the dates were compared. | Timestamps that differ in the width of the hour are compared too. | A column whose hours have one width, or with times but no dates |

**Test.** `tests/store/test_sql_open_conversions.py`, which also has similar correct queries that must load.

**Cost.** One more scan of a parsed identifier that has other texts than integers, and up to two more per `strptime`
within `coalesce`. A `coalesce` of both orders of day and month is refused even if all dates have the first order, as a
list of formats is. A query that repairs `8:` after `substr` needs `as_text`. An outer join whose `ON` rejects a marker
and whose `WHERE` then removes the unmatched rows is now refused if the query reads that column again (an expected
failure). It needs an inner join or `--null`. The fix stays, since the wrong count was worse.

## Refusals of correct queries

The tester showed the first five on a cluster, where 0.5.0 gave the right counts, and the last in-process.

| Refused | Cause | Fix | Test |
|---|---|---|---|
| `any_value` beside a marker, in groups of one row | The check ignored the size of a group. | Grouping by a unique column of the table is exempt. | `test_sql_unique_groups.py` |
| The pattern `angi(na\|o)` with a `--null` token | It was split into words that it cannot match. | A word counts only if the pattern matches it. | `test_sql_pattern_tokens.py` |
| A `CASE` that handles the marker in a later branch | Only a single `= ''` or `IS NULL` could precede that branch. | `OR` and `IN` are recognised too. | `test_sql_removed_markers.py` |
| A `CASE` that selects a `strptime` format | Each branch's format was applied to all rows. | The formats are checked together. | `test_sql_date_branches.py` |
| Replacing 9999 with 0 or a marker | Only an empty replacement was exempt. | These are exempt too. | `test_sql_missing_value_codes.py` |
| A real end date in 1999 in the OMOP recipe | `check_open_end` had no override. | It has one. | `test_omop_observation.py` |

Still refused: a marker that `UPDATE`, `DELETE` or a filter after a CTE removes, since `ExclusionTracer` does not trace
them. These and the other open refusals are expected failures in `test_sql_open_conversions.py`.

**Regressions.** Another independent tester (a model) found two, both fixed. Treating a numeric `try_cast` as the removal of
every marker also exempted a separate `IS NOT NULL`, which released 20 for 10. A `CASE` whose branches cast their
`try_strptime` was refused. Five rarer refusals, and a `CASE` that selects the wrong format of the year, are expected failures.
A small OMOP load took 16 s of CPU time instead of 11 s, in one run each on busy cores.
