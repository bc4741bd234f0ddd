# The form of a mean's filter was no fixed point

**Found by** an independent tester (a model), by comparing the restrictions of random filters with their earlier forms.

**Symptom.** After an extension, an unchanged site drew and charged a mean again, although its filter had 7 conditions.

**Cause.** A mean ignores rows whose column is null, so its form omits null tests of that column. That took one pass,
which could merge `bmi < 25` and `bmi >= 25` into a new null test. The restriction made a second pass, and removed it.

**Fix.** New lineages repeat the pass until it changes nothing. Older lineages keep their form, and have no restrictions.
Of 30,000 random means, only those above the step limit of restrictions then got another id.

**Test.** `test_mean_omits_a_null_test_that_results_from_merging_two_leaves`.
