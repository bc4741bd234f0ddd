# A `--sql` join of two formats passed the check through `trim`

Found by an independent tester (a model). `ON trim(patient) = mrn` joined `001` with `1`, and loaded zeros.

**Cause.** The check traced only plain columns, since an expression can convert the format.

**Fix.** It also follows expressions that cannot: `CASE`, `coalesce`, `if`, `nullif`, a `trim` of spaces, a cast to text, and aggregates or window functions
that select a value. One computed branch ends the trace, since it can convert exactly the values that differ.

**Rejected.** Tracing every expression refuses `ltrim(patient, '0')`, which is the remedy.

**Open.** Other expressions such as `upper`, macros, `COLUMNS`, `PIVOT`, `INSERT` and `UPDATE`. Deciding those needs the joined values, which DuckDB does not
expose. `test_join_of_two_formats_through_an_expression_is_refused_or_matches` now uses `upper`, and is still expected to fail.

**Test.** `test_join_of_two_formats_is_refused`, with DuckDB 2.0.1.

**A later attempt,** [probing the query](bug-sql-join-probes.md), failed.
