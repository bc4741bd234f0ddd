# `470*` missed the ICD-9 procedure `47.01`

**Found by** an independent tester (a model), as a lead.

**Symptom.** Under `pattern = "[0-9A-Z.]+"`, or a pattern with both spellings, `47.01` loads. `4701` was refused unless the
filter also listed `47.01`, but `470*` and `470` were charged, and missed `47.01` and `47.0`. So they did in an older
snapshot without a pattern.

**Cause.** Only four digits counted as a procedure without its point, since three are also a category of diagnoses.

**Fix.** In a column named like `procedures`, three digits count too, for filters, loads, drafts and the sites' check of
older schemas. The refusal suggests both spellings.

**Test.** `test_three_digits_do_not_miss_an_icd_9_procedure` in `tests/store/test_code_spelling.py`.

**Cost.** In such a column with no declared spelling, CPT's `992*` is refused, as `9921*` already was.
