# `--sql` read an undeclared `NULL` as a value in most expressions

**Found by** an independent tester (a model).

**Symptom.** `smoker <> 'N'`, `cause LIKE 'N%'`, a range of codes, `len` and `IS DISTINCT FROM NULL` counted 100 patients for 10,
as in 0.5.0. `count(DISTINCT left(code, 3))`, `list_unique` and self-joins were wrong too.

**Cause.** The [check for markers](bug-sql-undeclared-null-marker.md) listed the unsafe uses, and ignored a marker that a
function such as `left` had changed.

**Fix.** `MarkerTracer` records every expression that computes another type from text. It is refused for a marker, as an
ordering is, unless it is a conversion, or a test that is false for the marker where NULL has the effect of false.

**Test.** `tests/store/test_sql_marker_reads.py`.

**Cost.** One more pass over each plan, and up to two scans of each such column. Some correct queries, such as
`bool_or(code = 'I10')` beside a marker, now need `--null`.

**Limit.** Not checked: a marker that a function maps to the empty text, and one within text that the query only returns.
[Further exemptions](bug-sql-marker-exemptions.md) were removed later.
