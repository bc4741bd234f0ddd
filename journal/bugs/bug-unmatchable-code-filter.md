# A filter that could match nobody was charged

**Found by** independent testers (models). [code-spelling.md](../code-spelling.md) had accepted `E119`.

**Symptom.** On a column with `E11.9` and no declared spelling, `E119`, `E119*`, `E11.-`, `E11-`, `E11+` and
`E11 *` were charged in full for a count of nobody.

**Cause.** Any run of capitals and digits was a valid code. No rule knew ICD's dash. The check stripped the
space before `*`, but the canonical form kept it.

**Fix.** Each is refused with its right spelling. A code that could be ICD without its point, such as `E119` or
`25000`, needs a declared spelling: the column ignores the point, or an alternative of its pattern allows the
code only without one. Otherwise a load refuses it, and so does a filter unless the same call also lists
`E11.9`. The refusal suggests that list, which is right for an older snapshot in either spelling.

A stricter rule would have made saved requests unrepeatable, as those of 0.5.0 did. So a misspelt request
now still gets its canonical form, together with the error. The API raises that error unless the release is
already admitted. A roster change, which canonicalizes open requests again, ignores it.

| Option | Why it was rejected |
|---|---|
| Expand `E119` to both spellings | A statistic that was paid for would get a second identity and draw. |
| Refuse the shape only if the column's name suggests ICD | The first fix. It left `25000`, and `E119` in `history`, charged, and its suggestion found nobody in a column without points. |
| Refuse a new schema that declares no spelling | The reference schema declares none. The declaration is instead required by the first code that has two readings. |
| Give a new dataset `ignore_characters = "."` | It would merge `25.00` with `250.0`, and `2.5 mg` with `25 mg`, although nobody declared that. |

**Tests.** `tests/query/test_code_patterns.py`, and `test_code_spelling.py` in `tests/coordinator` and `tests/store`.

**Cost.** CPT, HCPCS, short RxNorm ids and invented codes such as `C100` or `c100` have ICD's shape, so their
columns need a declaration too. Several tests and two benchmarks now declare a pattern. A refused spelling is
canonicalized twice.

**A new pattern.** An independent tester (a model) declared the pattern that one site's load suggested, while another
site had `E11.9`. `E119` then counted nobody there. A site whose snapshot has another schema than the request now
applies that schema's spelling rules before it charges (`tests/coordinator/test_older_code_spelling.py`). Checking the
rows instead would reveal them. The cost is that a correct `E119` is refused too until every site has published again.

See also [the regressions of that check](bug-site-spelling-check.md), [two loadable spellings](bug-two-loadable-spellings.md)
and [snapshots of earlier versions](bug-older-snapshot-without-points.md).
