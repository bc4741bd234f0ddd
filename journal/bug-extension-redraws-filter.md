# An added category value draws a filter again (open)

**Found by.** An independent tester (a model).

**Symptom.** After `sex` gained a value, a site on its old snapshot drew and charged
`sex = 'm' AND bmi < 13 OR sex = 'f' AND bmi < 12` again. Version 0.5.0 did not.

**Cause.** The normal form omits a test that all values pass. Every version has the same dependence for `sex <> 'm'`.

**Fix.** None. The filter equals `bmi < 12 OR bmi < 13 AND sex = 'm'` before the extension, but not after it,
so in any form that unites equivalent filters, one of the two must change. A fix needs each site to identify
a draw by the form under its own snapshot's schema, and the coordinator's ledger to do the same.

**Test.** `test_added_category_value_keeps_the_draws_of_older_snapshots`, expected to fail.

**Cost.** The second draw is charged, so no budget is exceeded.
