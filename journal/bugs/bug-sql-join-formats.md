# A `--sql` join of `00001` with `1` matched nothing

**Found by** an independent tester (a model).

**Symptom.** A charged count of persons with a visit was 0 of 1,000.

**Cause.** Only columns named like the key shared a format. The draft also removed the failing `references`, because it tested `person.id`
as a table's name.

**Fix.** `sql/joins.py` finds the identifiers that the query compares, in DuckDB's syntax tree, and those share one format. The draft
keeps the reference.

**Wrong guess.** Resolving a column by its name alone would refuse a query that converts the format under the same alias. A name that the query
defines is therefore not resolved.

**Open.** A join through a renamed or computed column is checked only by `references`.

**Test.** `tests/ingest/sql/test_sql_joins.py`.
