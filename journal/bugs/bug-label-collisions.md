# Generated labels were mixed with the data's

**Found by.** An independent tester (a model).

**Symptom.** A column named `site` held both tumour sites and hospitals. A category `null` printed like
the null cell. The same held for a column named `case` and a case labelled `otherwise`.

**Cause.** Tables were joined by names that were unique only within one table, and the last cell's label
was never compared with the values.

**Fix.** The join uses each column's role and name. A generated label gets `_` appended.

**Test.** `tests/client/test_tables.py`.

**Cost and alternatives.** Quoting the value instead would have changed how existing programs select it.
