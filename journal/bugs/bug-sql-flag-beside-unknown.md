# `--sql` missed a flag's other spelling beside `U` or `9`

**Found by** an independent tester (a model).

**Symptom.** `smoker = 'Y'` missed `Yes`.

**Cause.** Any other letter or digit disabled the check for booleans.

**Fix.** `U` and nines no longer disable it, and nothing does if the column has `yes`, `true` or `checked`.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** More refusals of columns with mixed spellings.
