# `--invalid-events drop` omitted events for a late `NULL`

**Found by** an independent tester (a model).

**How it showed.** After 2,000 distinct invalid values, events with `NULL` in a nullable column were dropped. In another order the same
rows were refused.

**Cause.** The refusal searched a problem's examples, which are capped.

**Fix.** A problem records its null markers when it is found. Exempting them from the cap was not chosen, since dates in the year 9999
have unboundedly many spellings. The check of key formats does not read the examples.

**Test.** `test_null_marker_after_many_invalid_values_is_not_dropped`.
