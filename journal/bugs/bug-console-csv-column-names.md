# The console's CSV repeated a column name

**Found by.** A review (by a model).

**Symptom.** A column named `case` beside a cases axis, or a column or site named `low`, gave two CSV columns
of one name. A reader that selects by name got only one.

**Cause.** The header joined the names without a check.

**Fix.** A repeated name gets `_` appended, in the order that the client's tables use.

**Test.** `test_csv_columns_have_distinct_names`, in Chromium and Firefox.

**Cost.** None.
