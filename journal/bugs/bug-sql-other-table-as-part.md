# `--sql` counted another table's file as a part

**Found by** an independent tester (a model).

**Symptom.** `count(*)` included the rows of `rejected.csv` in a table's directory.

**Cause.** One shared column sufficed.

**Fix.** Files with different columns must each have the schema's columns, or share most columns and differ only in
their names' numbers. A file with the same columns cannot be distinguished from a part, and is one, as in a direct load.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** Other parts need `union_by_name = true`.
