# A draft erased real values, and refused REDCap exports

**Found by.** An independent tester (a model).

**Symptom.** The draft recommended `--null '-'`, which erased a rhesus factor, and its schema loaded up
to 19 real outliers as null. A long label, or `race___1` beside `race____1`, gave no draft.

**Cause.** A token from one column applied to all. `rare_outliers` was a default. Headers were compared
in folded form.

**Fix.** A token that may be a category value names its columns. The draft omits `rare_outliers`, and
warns at the site that a load will stop. Headers match as in a load, and a long name is left out.

**Test.** `tests/store/test_draft.py`.

**Cost.** A draft no longer accepts sources with outliers unedited. Wider bounds would publish an
extreme patient's value, so the steward must decide.
