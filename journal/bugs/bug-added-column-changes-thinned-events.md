# An added column changed `first` and `last` of thinned patients

Found by an independent tester (a model). After an extension added `flag` before `value`, `first(labs).value = 1` counted 0 for 100.

**Cause.** Requests order events by `sort_rank` and name, but the load sorted by name alone. Thinning keeps the first and last event of the load's order.

**Fix.** The load uses `get_order_key` too. No released schema has a rank, so no released fingerprint changes.

**Other orders by name.** The patients' fingerprint and the sample of shared events select no event. Thinning groups by the column `code`, which an extension cannot displace.

**Left.** An added code column adds its own first and last events to those that thinning keeps, so the events between them change.

**Test.** `test_added_column_does_not_change_which_events_thinning_keeps`.
