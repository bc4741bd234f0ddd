# `DISTINCT *` separated an undeclared `NA` from an empty field

**Found by** an independent tester (a model).

**Symptom.** Without `--null NA`, the rows `1,,5` and `1,NA,5` counted as two events, as in 0.5.0.

**Cause.** The [check for markers](bug-sql-undeclared-null-marker.md) covered tests for NULL and joins, but no grouping.
`GROUP BY`, `PARTITION BY`, `DISTINCT ON`, `IS DISTINCT FROM` and the set operators had the same mistake, also for two
different markers.

**Fix.** A grouping is refused if a marker reaches it beside another marker or a possible NULL: from an input, an outer
join, a `CASE`, or another operand of a set operator. Only an earlier comparison with the marker exempts it.

**Test.** The `test_grouping_` tests in `tests/store/test_sql_null_markers.py`.

**Cost.** Up to two more scans of each grouped text column. The check is per column, so it also refuses if no two rows
differ only in the marker. A column whose only missing value is `NA` still needs no option.

**Later fixes.** [Three exemptions](bug-sql-marker-exemptions.md) of this check gave wrong counts.

**Independent check.** A tester (a model) found that the check counted NULLs that a later outer join adds, which refused R's exports.
It now records them per grouping. A marker that a filter has removed still causes a refusal; no fix was tried.
