# `--sql` counted the text `NULL` as a date of death

**Found by** an independent tester (a model).

**Symptom.** Without `--null NULL`, `death_date IS NOT NULL` made all 1,000 patients of an SQL Server export deceased,
instead of 100. R's `NA` and SAS's `.` did the same.

**Cause.** A direct load refuses an undeclared marker when it parses the value. A test for NULL parses nothing.

**Fix.** `sql/null_markers.py` refuses a usual marker that reaches such a test. The same mistake was in `count(x)`,
`coalesce`, `x <> ''`, and a join with the marker on both sides.

**Test.** `tests/store/test_sql_null_markers.py`.

**Cost.** One or two scans of each tested text column. A real `NA` in it needs `--exact-spelling`. An unusual marker, such as
`missing`, is still a value.
