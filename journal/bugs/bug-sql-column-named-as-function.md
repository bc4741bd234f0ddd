# `INSERT` into a table with a column named `prefix` crashed a load

**Found by** an independent tester (a model). 0.5.0 loaded the query.

**Symptom.** `--sql` raised `IndexError`.

**Cause.** The plan of an `INSERT` has the table's column definitions, and the tracer took one's name for a function's.

**Fix.** A node without operands has no uses.

**Test.** `test_column_with_the_name_of_a_function_is_no_call` in `tests/store/test_sql_null_markers.py`.

A second tester (a model) found that the names `aggregate`, `arg_max` and `min_by` still crashed, as in 0.5.0. Two more
places assumed operands.
