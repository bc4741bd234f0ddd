# Stricter checks of text refused ordinary queries, and missed two wrong ones

**Found by.** An independent tester (a model), comparing loads with 0.5.0. No release had the refusals.

| Symptom | Cause | Fix |
|---|---|---|
| A join on ICD-10 was refused for `I01.0` beside `I10`. | A key's rule for leading zeros applied to every join. | It does not apply to columns of ICD-10 codes. |
| `left(code, 3) BETWEEN 'M00' AND 'M99'` was refused for `M1A`. | The subcategory that proves a code was cut off. | The check reads the input column. |
| `LIKE '250_1'` and `LIKE '%37.5 mg%'` were refused. | The guard inserted a point into `2501` and `375 mg`. | A wildcard that matches undotted codes is for a digit, and a dose is no code. |
| `CASE WHEN x = '' THEN NULL ELSE parse_number(x) END` was refused, and sodium's `Na` with `--null NA`. | Only `nullif` was exempt, and case was ignored. | A branch whose result a NULL shares is exempt, as is a constant that the column has. |
| A year from `strftime`, a float's prefix and a rewritten sign were refused. | Each counted as a changed number. | Each has its own rule. |
| `5,4 %` loaded as 54 if the cleaned text reached the result. | Only casts and parsers were checked. | The result's columns are checked too. |
| `x IN ['NA']` missed the erased token. | Lists were not checked, and any nested test for NULL was an exemption. | Lists are checked, and only a direct `IS NULL` alternative is exempt. |

**Test.** `tests/store/test_sql_misreads.py`, and `test_misreads.py` for the padded title `Exported on,2024-01-31,,`.

**Still refused.** In the regular expression `^250.[13]`, the point may be a wildcard or ICD's point, so `25010` has two
readings.
