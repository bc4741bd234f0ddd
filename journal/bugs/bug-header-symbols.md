# `Neut #` and `Neut %` were one name

**Found by** an independent tester (a model).

**Symptom.** A query for one read the other, a `--null` token applied to both, and two files or two exports in one file
merged them.

**Cause.** `fold_name` drops punctuation.

**Fix.** Names that both have symbols, and different ones, do not match. Keeping symbols in `fold_name` was rejected,
since `HbA1c (%)` must match `hba1c`.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** None measured.
