# The normal form exceeded the limits of a filter

**Found by.** An independent tester (a model).

**Symptom.** Sites refused an admitted filter of 1,600 code patterns for having 2,400. A 36 KB list was saved,
but its `/request` got 413. No release had this bug.

**Cause.** The expansion repeats leaves. Its limits applied to each group of conditions, and not to ranges.

**Fix.** The whole result is measured, and a filter that would grow too large keeps its simplified form.

**Test.** `test_form_stays_within_the_limit_on_code_patterns`, `test_form_does_not_repeat_a_long_list`.

**Cost.** Two spellings of such a filter can be two statistics, as in older lineages.
