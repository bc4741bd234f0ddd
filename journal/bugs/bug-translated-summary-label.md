# `Gesamt,60` loaded as a patient

**Found by** a developer (a model), as a [cost of the key formats](../key-formats.md#costs-and-limits). Version 0.6.0 refused it.

**Symptom.** A summary row with a count as its key, and a label in another language, was one more patient.

**Cause.** When the arithmetic on summary rows was removed, only the English labels were kept.

**Fix.** The check again has the translations that 0.6.0 had, but only as whole fields. Its phrases and words such as `All` stay out, since they
[refused ordinary exports](bug-subtotals-read-as-events.md).

**Left.** No fix can cover every label: `North,2,60` is a ward's summary at one hospital, and a patient of that ward at another.
`test_summary_row_with_an_arbitrary_label_is_refused` is expected to fail.

**Test.** `test_label_beside_a_numeric_key_needs_exact_spelling`

**Cost.** Such a word as a value beside a numeric key needs a declaration or `--exact-spelling`.

**Second find.** An independent tester (a model) loaded `Total général`, `Totale complessivo` and `Total Geral`, which 0.6.0 refused. The list now has
translations of `Grand Total` too. A rule without words was considered and not built. A key that equals the count of the other rows is also the
last of the keys 0 to n, and subtotals need the arithmetic that [failed four times](bug-subtotals-read-as-events.md).
