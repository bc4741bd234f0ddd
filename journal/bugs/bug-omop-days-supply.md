# The OMOP recipe ignored `days_supply`

**Found by** an independent tester (a model).

**Symptom.** An exposure with no end date was missing from `drugs_365d`, although its supply reached into that year.

**Cause.** The recipe ended it on its first day. Circe's SQL adds `days_supply` to the start.

**Fix.** So does the recipe, if the export has that column. With neither value the exposure ends on the next day,
as in Circe. The first fix omitted that case.

Circe also ends a condition, device, procedure or measurement without an end date on the next day. The recipe does not:
only the `_365d` columns read those dates, no translated definition uses them, and they would gain the events of day 366.

**Fractions.** Another independent tester (a model) noted that this fix refused `7.5`, which 0.5.0 never read. The common
data model requires an integer, so no rounding is specified. The recipe now accepts a fraction unless rounding down and up
give different `drugs_365d`, and names `days_supply` in that error. A value with three digits after its point must still be an
integer, since `parse_number` would read an ambiguous `1.000` as 1.

**Test.** `tests/client/test_omop_observation.py`.

**Cost.** To publish an earlier snapshot again under its id, use the recipe of its first load.

**Independent check.** A tester (a model) found two false refusals, both fixed: `days_supply` was parsed beside a valid end date, and
an event after the index date was checked.
