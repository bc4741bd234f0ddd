# The events that thinning kept depended on forbidden columns

**Found by** a developer (a model), as a limit of [an earlier fix](bug-forbidden-column-is-read.md).

**Symptom.** With `--forbid labs.code`, a site accepted `count(labs)`, whose value for a patient above `max_events` depended on the codes.
The documented workaround, to forbid the table, was wrong: a forbidden table's events decide how many of another table's are kept.

**Cause.** Thinning selects from all tables together, by their code columns, and orders ties by all other columns. `find_reads` ignored it.

**Fix.** Under `excess_events = "thin"`, a form that reads any table but the observation periods lists every event table and column
among its `order_columns`. The site and the estimate already check those against the policy. The refusal depends on the schema alone.

**Rejected.** Refusing only if the snapshot has a thinned patient reveals that one exists. Thinning without the forbidden column would
make the rows depend on a policy, which can change after the load. Thinning by dates alone loses each code's first event, and changes fingerprints.

**Test.** `test_thinned_dates_depend_on_every_event_column` replaces an expected failure that demanded another thinning rule.
`test_forbidden_column_refuses_thinned_events` runs on a network.

**Cost.** With such a policy, a thinned dataset answers no statistic on events. Each of its logged draws lists all event columns.

## An extension changes what thinning keeps

This stays open, and no rule can avoid it. Take a patient with exactly `max_events` kept events. An extension adds a table in which
that patient has an event, which is the first of its code and so must be kept. Either the total exceeds `max_events`, on which the
kernels and the delay rely, or an earlier event is removed. A new code column has the same effect, if a removed event is the first of its
new code. The result is a new snapshot with its own id, so no saved value changes. `test_added_table_keeps_the_thinned_events` shows it.
