# The OMOP recipe dropped the events of a period that ends before it starts

**Found by** an independent tester (a model).

**Symptom.** 5 persons for 20, with no message, if an open `observation_period_end_date` was exported as `31-DEC-99` or
`1900-01-01`. Version 0.5.0 did not read that column.

**Cause.** No event lies between such dates, and the recipe did not compare them.

**Fix.** The load stops, and names both dates.

**The same mistake.** An event that ended on `31-DEC-99` lasted one day, so the `_365d` columns omitted it. The load now stops
if the next century would put the end on or after the start. A drug exposure that ended on `1900-01-01` ignored its
`days_supply`. That end date now counts as missing.

**Later fix.** `01-JAN-95` to `31-DEC-99` [is refused too](bug-omop-open-end-in-1999.md).

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** Such exports need correct dates. One more scan of `observation_period`, and more calls of `parse_date` per event.
A tiny export takes about 6 s of CPU time instead of 4 s, and 100,000 exposures with two-digit years about 8 s instead of 5 to 7 s (two runs).
