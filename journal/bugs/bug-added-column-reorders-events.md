# A column that an extension added changed a saved cohort

**Found by** an independent tester (a model). 0.7.0 has it in requests.

**How it showed.** Each patient had two results on one day. After an extension added `labs.analyser`, a pinned cohort on
`first(labs).value` counted 0 for 100, although the old columns' rows were unchanged.

**Cause.** Events with equal dates are ordered by all other columns in name order, and `analyser` sorts before `value`.

**Fix.** From rules version 3, the coordinator refuses a new column whose name sorts before an existing one other than
`start` and `end`. A later name orders only events that are equal in every old column. The tester's script now stops at
the refusal; its case is a test of that refusal.

**Rejected.** Ordering columns by the version that added them restricts no name, but makes a store's order depend on its
schema's history, and would change the results on schemas that 0.7.0 extended.

**Cost.** An operator must choose a late name, such as `x_analyser`, or add a table. Earlier extensions are not undone.

**Test.** `test_extension_keeps_the_order_of_events`.

**Later.** A [recorded rank](bug-trimmed-column-cannot-return.md) has replaced the refusal.
