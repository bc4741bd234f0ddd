# The interval of a sampled mean excluded its clamp

**Found by.** An independent tester (a model).

**Symptom.** With `sampling_error=True` and epsilon 20, a mean at a clamp was covered 89% of the time. No release had this bug.

**Cause.** The continuity correction subtracts half a row. A mean's part can be less than that, and the
root for a negative part is positive.

**Fix.** Within the correction of either end, the bound is that end, as in the corrected Wilson interval.

**Test.** `test_sampled_mean_within_half_a_row_of_a_clamp_includes_the_clamp`.

**Cost.** None. The coverage tests missed it because their noise is larger.
