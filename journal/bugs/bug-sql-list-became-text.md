# `--sql` turned a list into text

**Found by** an independent tester (a model).

**Symptom.** `len(diagnoses)` counted characters if one Parquet part had another type. 0.5.0 was right.

**Cause.** Any mix of types became text, even if a part had no values.

**Fix.** A column without values takes the other files' type, and lists unify their elements. A list beside real text
can only be selected.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** One more pass over a column whose files differ in type.
