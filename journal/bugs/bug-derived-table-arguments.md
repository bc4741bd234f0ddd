# Derived tables refused `by=None`, and accepted a set of names

**Found by.** A review (by a model).

**Symptom.** `get_totals(by=None)` raised `TypeError`, although `None` means absent elsewhere. `get_attrition`
with a set of names labelled its steps in an arbitrary order.

**Cause.** Only a missing keyword got the default, and only the number of names was checked.

**Fix.** `by=None` and `only=None` are absent in every derived table. A set of names raises `ValueError`. The
second fault was found by passing 12 doubtful values to 10 arguments.

**Test.** `test_grouping_of_none_is_absent`, `test_set_of_attrition_names_is_refused`.

**Cost.** None.
