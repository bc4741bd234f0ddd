# ICD-9 E codes were refused as ICD-10 without the point

**Found by.** An independent tester (a model), comparing with 0.5.0. No release had it.

**Symptom.** `has_code(diagnoses, 'E950*')` was refused with the suggestion `'E95.0*'`, which matches
nobody. A load refused the complete codes `E887` and `E956`.

**Cause.** ICD-9-CM's external causes have four characters before the point.

**Fix.** E900 to E999 and the earlier categories without subdivisions are accepted. For the others, such as
`E880*`, the refusal suggests both `'E880.*'` and `'E88.0*'`.

**Test.** `tests/store/test_code_spelling.py`.

**Cost.** A few filters, such as `E882` for ICD-10's E88.2, are valid ICD-9 and so are charged.
