# `--sql` matched `4111`, which a spreadsheet had made of `04111`

**Found by** an independent tester (a model).

**Symptom.** `code = '4111'` and `code LIKE '411%'` counted an infection as heart disease, as in 0.5.0.

**Cause.** Both texts are valid ICD-9 codes, and nothing looked for lost zeros.

**Fix.** Matching three or four digits is refused if the column has ICD-9 codes, none with a leading zero, and a number of one
or two digits, such as `42`. No diagnosis is that short. The missing-value codes `9` and `99` are no evidence.

**Test.** `test_code_of_two_digits_reveals_lost_leading_zeros` in `tests/store/test_sql_exports.py`.

**Cost.** One query per column that is matched with such a constant.

**Open.** The rest cannot be fixed. `4111`, `389` and `V5861` are three valid codes, and also a spreadsheet's version of `04111`,
`0389` and `V5861`. The bytes are equal, and the first export must load. An expected failure shows it.
