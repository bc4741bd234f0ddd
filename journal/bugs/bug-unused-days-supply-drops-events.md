# A `days_supply` that nothing needed dropped events

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** The schema omitted `days_supply`, and every exposure had an end. A value of 2.5 stopped the load, or with
`--invalid-events drop` removed 30 of 60 events. A file without the field was refused.

**Cause.** The field was read for default ends, and validated in every row like a stored column.

**Fix.** An unstored `days_supply` is null in each row that has an end. A file without the field is refused only for a valid event
without an end. Giving that event one day, as 0.7.0 did, would silently shorten the exposures of one site.

**Test.** `test_unstored_days_supply_matters_only_without_an_end`.
