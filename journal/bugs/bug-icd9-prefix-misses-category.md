# ICD-9's `042.*` counted nobody in a column with only a pattern

**Found by** an independent tester (a model), as a lead after [the fix for `I10.*`](bug-prefix-with-point-misses-category.md).

**Symptom.** `042` has no subdivisions, so the prefix `042.` was accepted and matched no code.

**Cause.** Without a system, the check asked only whether the text before the point is an ICD-10 code.

**Fix.** It asks every system whose codes have a point.

**Test.** `test_prefix_that_ends_in_the_point_of_an_icd_9_code_is_refused`

**Cost.** In a local hierarchy whose pattern admits the code `123`, `123.*` is refused unless the list also has `123`.
