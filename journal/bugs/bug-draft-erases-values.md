# A draft erased real values, and refused REDCap exports

**Found by.** An independent tester (a model).

**Symptom.** The draft recommended `--null '-'`, which erased a rhesus factor, and its schema loaded up
to 19 real outliers as null. A long label, or `race___1` beside `race____1`, gave no draft.

**Cause.** A token from one column applied to all. `rare_outliers` was a default. Headers were compared
in folded form.

**Fix.** A token that may be a category value names its columns. The draft omits `rare_outliers`, and
warns at the site that a load will stop. Headers match as in a load, and a long name is left out.

**Test.** `tests/store/test_draft.py`.

**Long tails.** Without `rare_outliers`, every log-normal column stopped its own load. A margin of five times the
range fixed that, but admitted the code 99 among scores of up to 29, and was undone. The draft now continues
the growth from the 100th to the 10th largest value as a power law. That uses no more extreme value, and gives
a short tail a short margin. Rounding up to one digit again admitted 99, so it rounds to half of that step, and
warns at the site if an isolated largest value consists of nines.

**One extreme value.** A draft whose text is the same with and without a patient cannot have bounds that contain
every value of that patient. The load must then change the value or stop. So the warning names the `--null`
options with which the unedited draft loads, and without them the load stops. Clamping would count a code such
as 999 as a high value, and a confirmation would be answered by the `--yes` of every scheduled load.

**0.5.0's promise contradicts itself.** It said that (1) a draft accepts its sources, and (2) one extreme patient does
not set its bounds. A load must also (3) give no wrong count. Take 99 patients with the values 1 to 99, and one with a
real value v above them. By (2), the drafted maximum M is the same for every v, so choose v = M + 1. By (1) that source
loads, and a store holds only null or a value up to M. As null, v is missing from `x > 99`. As a value w, it is wrongly
counted by `x = w`. Both contradict (3). Version 0.5.0 gave up (3). Giving up (2) would publish a patient's value. So (1)
now needs the options that the draft prints, or `rare_outliers = "null"`, which gives 0.5.0's behaviour.

**Cost.** A mean that is clamped to a long-tailed column's drafted bounds has more noise.

**Other codes.** An independent tester (a model) found that the warning missed 888, and 999 beside 998. It now lists
each such code above 1.5 times the largest other value. A code within the real tail still loads as a number.

Another tester (a model) then got that warning for each temperature from 97.0 to 99.4, and a maximum of 25 million for a
score with a frequent 999. A code must now exceed 1.5 times the codes that count as real too, and no tail continues from nines.

**Thousands separators.** An independent tester (a model) got bounds of 0 to 6 for weights such as `3.400`, beside a BMI of
`27,5`, and then `--null` options for every row. The draft inferred the separator per column, and the load per file.
A column without its own proof now takes the others' in a draft too.
