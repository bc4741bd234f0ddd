# ICD-9 E codes were refused as ICD-10 without the point

**Found by.** An independent tester (a model), comparing with 0.5.0. No release had it.

**Symptom.** `has_code(diagnoses, 'E950*')` was refused with the suggestion `'E95.0*'`, which matches
nobody. A load refused the complete codes `E887` and `E956`.

**Cause.** ICD-9-CM's external causes have four characters before the point.

**Fix.** E900 to E999 are accepted, and the earlier categories without subdivisions load. A filter for one that
ICD-10 could mean, such as `E880*` or `E882`, must list both spellings.

**Test.** `tests/store/test_code_spelling.py`.

**Cost.** None.

A later tester found that `E950.x` and `e950.0` were still charged, since the rules for placeholders and lower
case also expected three characters before the point.
