# A filter that could match nobody was charged

**Found by** independent testers (models). [code-spelling.md](code-spelling.md) had accepted `E119`.

**Symptom.** On a column with `E11.9` and no declared spelling, `E119`, `E119*`, `E11.-`, `E11-`, `E11+` and
`E11 *` were charged in full for a count of nobody.

**Cause.** Any run of capitals and digits was a valid code. No rule knew ICD's dash. The check stripped the
space before `*`, but the canonical form kept it.

**Fix.** Each is refused with its right spelling. `E119` is refused if the column's name marks it as ICD and
the schema neither ignores the point nor has a pattern, unless the same call also lists `E11.9`.

A stricter rule would have made saved requests unrepeatable, as those of 0.5.0 did. So a misspelt request
now still gets its canonical form, together with the error. The API raises that error unless the release is
already admitted. A roster change, which canonicalizes open requests again, ignores it.

| Option | Why it was rejected |
|---|---|
| Expand `E119` to both spellings | A statistic that was paid for would get a second identity and draw. |
| Refuse the shape in every undeclared column | `E1165` is also HCPCS, and `W101` may be a ward. |
| Refuse a new schema that declares no spelling | The reference schema declares none, and any schema of the six types must work. |

**Tests.** `tests/query/test_code_patterns.py`, `tests/coordinator/test_code_spelling.py`.

**Cost.** A dataset whose ICD column has no points needs a `pattern` before new requests work. Invented codes
such as `C100` are refused in `diagnoses` too, so three tests of limits now list other codes, and two cases
that accepted `G8686` and `E119` there changed. A refused spelling is canonicalized twice.

**Still open.** `E119` in an undeclared column of another name, and ICD-9's `25000` for `250.00`, are charged.
Neither the schema nor the request distinguishes them from real codes. `tests/store/test_code_spelling.py`
has the expected failures.
