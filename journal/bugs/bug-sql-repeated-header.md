# `--sql` omitted the columns of a repeated header

**Found by** an independent tester (a model).

**Symptom.** `SELECT DISTINCT *` was refused on a REDCap export, which has one `Complete?` per form. 0.5.0 loaded it, but
merged rows that differ only in those columns. An alias list such as `AS t(a, b, c)` named the wrong columns.

**Cause.** Staging reads columns by name, so it replaced all columns of one header with a single null column.

**Fix.** If a query uses a CSV table's columns by index or as whole rows, staging numbers a repeated header. Selecting
that header by its name, by a pattern or in a natural join is still refused.

**Test.** `tests/store/test_sql_exports.py`.

**Regressions.** A second tester (a model) found two ways in which `DISTINCT *` then kept duplicates, for 50 of 50 patients.
In files with another order of forms, one number denoted different columns; that and `UNION BY NAME` are now refused.
`--null 'Complete?=Unverified'` was compared with the numbered name and ignored; it now applies to each such column.

A third tester (a model) found two more, each for 50 of 50 patients. Beside `DISTINCT *`, `dose_1` selected the first
column of `dose,dose`, although DuckDB gives that name to the second. A comment between `BY` and `NAME` hid that clause.
Both are now refused.

A fourth tester (a model) found that `ORDER BY name`, and a comment after any `BY`, were taken for `BY NAME` and prevented
the numbering, so an alias list named the wrong column. The pattern now requires `NAME` after the comments.

Later fixes cover [an alias list where the header is not numbered](bug-sql-alias-list-miscounts.md) and
[an undeclared `NA` under `DISTINCT *`](bug-sql-distinct-null-marker.md).

**Independent check.** A tester (a model) found that `UNION ALL` of tables that repeat different headers shifted columns. It now gets
the placeholders too. Treating it wholly like an alias list failed, since that refuses pandas' unnamed index column. A false refusal
of alias lists over subqueries is fixed. `* EXCLUDE` of a repeated header can still be refused beside either.
