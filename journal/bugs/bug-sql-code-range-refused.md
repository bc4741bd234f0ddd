# `--sql` refused a range of ICD-9 prefixes

**Found by** an independent tester (a model).

**Symptom.** `substr(icd_code, 1, 3) BETWEEN '490' AND '505'` was refused, with the advice `parse_number`, which fails on
`V58`. 0.5.0 loaded it if most codes were ICD-10's, and refused it otherwise.

**Cause.** The ordering check accepted a range of codes only if its bounds start with a letter.

**Failed attempts.** The first accepted a prefix of 3 to 5 characters between numeric bounds of that length. A second tester
(a model) found that `'410'` to `'414'` then counted `4111`, which a spreadsheet makes of the infection `04111`: 100 patients
instead of 50. The second also required a code with a leading zero in each file. A third tester (a model) counted 50
patients instead of 0 in a file where only some codes had lost theirs, and found that `left(v, 3) >= '200'` missed `1200`
beside `080`. 0.5.0 refused both. No release had either attempt, and both are removed.

**Open.** The range is refused, also on mostly ICD-10 codes, where 0.5.0 miscounted `4111` too. `left(as_text(code), 3)`
loads, and the error names `as_text`.

**Test.** `tests/store/test_sql_exports.py` has the refusals, and expected failures for correct files.
