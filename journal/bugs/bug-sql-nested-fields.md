# `--sql` did not clean structs and maps

**Found by** an independent tester (a model).

**Symptom.** `lab.result > 6.5` counted NaN. Tokens stayed, and timestamps had their UTC date.

**Cause.** Cleaning descended only into lists.

**Fix.** It descends into structs and the values of maps.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** A query cannot use a nested duration, or nested binary data other than UTF-8.
