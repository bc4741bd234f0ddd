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

**Why an existing lineage cannot be fixed.** Let A and B be the two spellings. Take three histories from one state:
0.5.0 then draws A, or B, or neither. Now replace the disks of the coordinator and of a site by copies of that first
state, and upgrade. All three are the same system, so it gives A and B the same identities in each. The first history
requires that A keeps its identity: otherwise its repeat has fresh noise, and the ledger shows one charge for two
draws. The second requires that of B. So they differ in the third too. Any look-up in the ledgers, including a
restriction to the new form, therefore trades a second draw that is charged for one that is not.
This covers the snapshots that 0.5.0 can have drawn on. A draw's identity includes its snapshot id, so a snapshot that is
first published after the upgrade could use the new form. That has not been attempted.

Of 3,000 random pairs with up to 12 conditions on five columns, one still had two forms, because its
expansion exceeded 48 conditions. Canonicalizing such a filter took 1.7 ms on average, on a busy machine.
