# `--sql` refused a range of ICD-9 prefixes

**Found by** an independent tester (a model).

**Symptom.** `substr(icd_code, 1, 3) BETWEEN '490' AND '505'` was refused, with the advice `parse_number`, which fails on
`V58`. 0.5.0 loaded it if most codes were ICD-10's, and refused it otherwise.

**Cause.** The ordering check accepted a range of codes only if its bounds start with a letter.

**Fix.** It also accepts a prefix of 3 to 5 characters between numeric bounds of that length, if the column has no dates
and every prefix is three or more digits or a code with a letter. Beyond 3 characters, one must have a letter. `50` and
`425.` are still refused.

**Test.** `tests/store/test_sql_exports.py`.

**Regression.** A second tester (a model) found that `'410'` to `'414'` then counted `4111`, which a spreadsheet makes of
the infection `04111`: 100 patients instead of 50. Now each file with numeric codes must have one that starts with a zero.
A small file without such a code needs `as_text`.

**Open.** One file in which only some codes lost their zero still loads, as it does for `=` and `LIKE`. `4111` and `04111`
are both common codes, so their presence proves nothing. That test file has an expected failure.
