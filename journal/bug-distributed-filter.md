# Equivalent filters were drawn and charged twice

**Found by.** An independent tester (a model).

**Symptom.** `a AND (b OR c)` and its distributed spelling had two ids if `a` and `b` shared a column.

**Cause.** Simplification merges `a AND b` into one leaf before it looks for a common term.

**Fix.** In a new lineage, each group of related conditions is replaced by a factored Shannon expansion
of its truth table (`query/normal_form.py`), so its form depends on its meaning alone. A fixed prefix of
the lineage selects these rules, so they survive every restore with no new state.

**Test.** `tests/query/test_normal_form.py` and `tests/coordinator/api/test_request_forms.py`.

**Cost and alternatives.** Existing datasets keep the bug: either spelling may have been drawn, and must
stay free. Looking both up in the ledger was rejected, because a restored coordinator lacks draws that
sites hold. Factoring before merging would separate other spellings. Groups above 48 conditions or 4,096
table cells keep the old form. A description can look less like the filter that was typed.

Of 3,000 random pairs with up to 12 conditions on five columns, one still had two forms, because its
expansion exceeded 48 conditions. Canonicalizing such a filter took 1.7 ms on average, on a busy machine.
