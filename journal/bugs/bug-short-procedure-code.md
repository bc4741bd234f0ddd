# `470*` missed the ICD-9 procedure `47.01`

**Found by** an independent tester (a model), as a lead.

**Symptom.** Under `pattern = "[0-9A-Z.]+"`, or a pattern with both spellings, `47.01` loads. `4701` was refused unless the
filter also listed `47.01`, but `470*` and `470` were charged, and missed `47.01` and `47.0`. So they did in an older
snapshot without a pattern.

**Cause.** Only four digits counted as a procedure without its point, since three are also a category of diagnoses.

**Fix.** In a column named like `procedures`, three digits count too, for filters, loads, drafts and the sites' check of
older schemas. The refusal suggests both spellings.

**Test.** `test_three_digits_do_not_miss_an_icd_9_procedure` in `tests/store/test_code_spelling.py`.

**Regression.** Another tester (a model) saw `250*` refused in a column named `dx_proc`, with the advice to add the procedure `25.0*`,
and the diagnosis `311` stop a load. A name with `diag`, `dx` or `condition` is now exempt:
`test_three_digits_are_a_prefix_of_other_codes`.

**Cost.** In such a column with no declared spelling, CPT's `992*` is refused, as `9921*` already was.

**Open.** In a column with another name, `470*` is still read as a diagnosis, as a strict expected failure shows. Refusing it
there would also refuse `250*`, the usual filter for diabetes.

**Failed attempt.** The load refused `47.01` wherever the pattern allows `4701` and a filter accepts `470*` alone. That broke
2 of 340 related tests: a column with both `25.00` and `250.0` could no longer be drafted, or loaded under a permissive
pattern. An existing dataset cannot narrow its pattern, so its steward would pass `--exact-spelling`, with the same counts.
