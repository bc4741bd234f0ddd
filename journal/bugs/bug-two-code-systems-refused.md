# A column with two code systems refused their prefixes

**Found by** an independent tester (a model), on a running cluster. No released version was affected.

**Symptom.** Under a pattern for ICD-9 and SNOMED, or for ICD-9's procedures and CPT, `250.*`, `47.0*` and `9921*` got 400.
The suggested filter counted both systems: 40 rows instead of 10. A load also advised appending `[0-9A-Z]+` to a
pattern, after which every filter with a point needs both spellings, and no extension can undo that.

**Cause.** The rule of `bug-two-loadable-spellings.md` asked whether the other spelling starts a valid code of any length.

**Fix.** It asks whether a whole code of one of ICD's lengths is valid in both spellings. RE2 has no intersection, so the
check pads the prefix with a wildcard that each atom of the pattern accepts. Padding with zeros missed `E11[.]9|E119`.
The load advises a separate column.

**Test.** `test_filter_selects_one_of_two_code_systems` in `tests/store/test_code_spelling.py`.

**Cost.** In such a column, `2500*` is again a prefix of SNOMED, and does not match ICD's `250.00`.

**Open.** `E11.65` still needs `E1165` beside it if the pattern also allows HCPCS, as a strict expected failure shows.
That schema is the same whether `E1165` is a wheelchair or ICD without its point, so accepting `E11.65` alone would bring
back the wrong count. Only the rows could tell the two apart, and no refusal may depend on them.

**Failed attempt.** An alternative counted as ICD without the point only if it also allowed the code with one character after
the point, as `E119`, which HCPCS's does not. `E11.65` was then accepted alone. But two of three exports without points still
loaded under that pattern: one with only `E1165` and `I10`, and one with `E119` too under `--invalid null`. In both, `E11.65`
missed the row. Three cases of `test_accepted_filter_matches_each_spelling_that_loads` failed likewise. That exchanges a free
refusal for a charged wrong count, so it was not kept.
