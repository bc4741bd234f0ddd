# An old snapshot could not be published again

**Found by** a fault test of 0.5.0, and reproduced by an independent tester (a model).

**Symptom.** Version 0.3.0 published `e11.9`. After an upgrade and a restore, the same file was refused under
its id, so requests that pinned it got `data_drift` for good.

**Cause.** The spelling rules of 0.5.0 applied to a bound id, under a schema version that cannot change.

**Fix.** For a bound id, no spelling of a key or code stops the load. The site's check of the binding is
unchanged, so only the same rows are accepted.

Skipping the rules is not enough under `--invalid null`: 0.3.0 removed `NA` and kept `NaN`, and 0.5.0 removed
`NaN` and kept `.a`. A snapshot does not record its version, so `site publish` tries each list of markers until
the binding matches.

A later tester found that a date order with one proving date, and the OMOP recipe of 0.3.0, still failed. For a
bound id, one value is proof again, and the checks of titles, totals and uses of text are off. If a query fails
or gives other rows, as `max(dose)` does on text, it runs again with the types that DuckDB chose in 0.3.0.

**Test.** `tests/integration/test_rebinding.py`, and `test_misreads.py` and `test_sql_misreads.py` in `tests/store`.

**Cost.** Up to four loads for a bound id, if `--invalid null` removes codes, and twice as many with `--sql`.
A source that now gives other
rows, such as decimal codes with a scale, needs a new id, or an export with the old spelling as text.
