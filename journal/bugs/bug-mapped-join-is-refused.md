# A `--sql` join through a crosswalk was refused

Found by an independent tester (a model). `ON mrn = coalesce(new_id, patient)` was refused for the format of the legacy identifiers that it replaces. 0.7.0 loaded it.

**Cause.** The [check of expressions](bug-sql-join-through-expression.md) required one format of every branch's column.

**Fix.** It follows `CASE`, `coalesce` and `if` only if all branches but constants have the same origins.

**Cost.** As in 0.7.0, a join on `coalesce` of two columns is checked only through `references`.

**Test.** `test_query_can_map_the_format_with_a_crosswalk`.

**Undone, so this bug is open.** That fix let the key of a full join, `coalesce(v.patient, l.patient)`, match nothing in silence,
as an independent tester (a model) showed. A refusal is better than a wrong count. The test is marked as expected to fail.

**A later attempt,** [probing the query](bug-sql-join-probes.md), failed.
