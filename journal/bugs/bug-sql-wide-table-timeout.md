# A query over a wide questionnaire took minutes

**Found by** an independent tester (a model). No release had it.

**Symptom.** 2,000 rows with 150 numeric columns and 36 columns with `All of the time` did not validate within 60 s.

**Cause.** The check for summary rows ran one query per pair of a phrase's column and a numeric column.

**Fix.** One query reads several numeric columns, up to a million fields. On an overloaded machine, a phrase's column
took 0.9 s instead of 7 s, and the load 47 s. Version 0.5.0, without the check, takes 2 s.

**Test.** `test_phrase_is_compared_with_all_numeric_columns_at_once` in `tests/store/test_sql_misreads.py`.
