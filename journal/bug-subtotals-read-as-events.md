# A query added subtotals to their events

**Found by.** An independent tester (a model).

**Symptom.** `1,Total,5` after `1,a,2` and `1,b,3` doubled the patient's sum. Excel's `1 Total` after every key
doubled the number of patients.

**Cause.** Only the key and the last row's first field were checked for a label, and text among numbered keys
only if it was rare.

**Fix.** `sql/subtotals.py` searches every text column of a query's tables for labels. It refuses one whose rows
have the sum, mean or count of their key's other rows, unless the query names it. `1 Total` is never a key.

Refusing every label would refuse total cholesterol and total resections. A tolerance of 0.5% took the year 2024
for the sum of 2020, so it is now the rounding error. Counting a match in any column refused a wide table of
laboratory results, so one column must match for half of the keys.

**Test.** `test_sql_misreads.py` and `test_load_properties.py` in `tests/store`.

**Cost.** One more scan of each text column. A real value that is a sum, such as total bilirubin, must be named in
the query or by `--exact-spelling`. A subtotal without an English label cannot be told from an event.

**Second fix.** Another independent tester (a model) found that a renamed key made the first column the key. With
a constant there, the check fetched 3 million rows into 1,880 MiB. It also refused 21 of 120 random tables of
ordinary events, and missed `Total charges`. The key is now traced through the query, and at most 100,000 rows
are fetched. A mean no longer has a sum's tolerance, constants and serial numbers match nothing, and phrases count
on stronger evidence. One of the 120 tables is still refused.

**Third fix.** Independent testers (models) found that any constant `'total'` disabled the check, and that a key
which the query only joins was not traced. A constant now counts only for the column that it is compared with, and a
joined column groups the rows. A row with one named label is exempt in its other columns, as in `Total,All`.

**Fourth fix.** Another tester (a model) found that the joined column had replaced the first one, so subtotals per
visit loaded again if they preceded their events, or followed those of all visits. Both columns now group the rows,
at the cost of one more scan per text column (`test_sql_misreads.py`). A table with the key is still grouped only by it.
