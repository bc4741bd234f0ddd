# The checks of a load misjudged nineteen inputs

**Found by** two independent testers (models), with the unchanged commands.

**Test.** `tests/store/test_sql_open_issues.py` has each case, and ordinary queries near each new refusal.
`test_sql_misreads.py` has `nullif`.

## Wrong counts, now refused

| Symptom | Cause | Fix |
|---|---|---|
| `sty 24` sorted after `lut 24`. | Months were recognised from a list. | A column of 2 to 12 words before two digits is not ordered, nor is one of English months. |
| `COLUMNS(getvariable('p'))` missed a renamed column. | Only strings within `COLUMNS` were patterns. | The strings of `SET` statements then are too, as are those of a macro that it calls. |
| `DISTINCT *` merged rows that differ in a last column without a header. | It was taken for a trailing delimiter. | The file is read to see whether it has text there. |
| `sum(v)` beside `max(ward = 'Total')` added the subtotal. | Any comparison stated the label's reading. | Beside an unconditional `sum`, `count` or `avg`, the label is checked as a phrase is. |
| `regexp_replace` and `replace` missed `E119` for `E11.9`. | Their patterns were not checked. | They are, if they replace a code with other text than a spelling of it. |
| `LIKE 'NA'` missed the erased token. | Only `=` and `IN` were checked. | So is a `LIKE` without `%`. |
| `v = 'E11.9' OR CASE ... THEN v END = 'E119'` missed a row. | Alternatives were merged by their origins. | Their operands must be equal expressions. |
| `10`, `20`, `30` was summed to 60. | Every arithmetic progression counted as line numbers. | In a summed column, only one from 1 does. |
| `North Total` after one event, or with an outdated sum, was an event. | Only numbers were evidence. | It is a label if most rows have such a phrase for their value and key. |
| `Patient Total` with a count in a text column was an event. | Columns without numbers were skipped. | The phrase's number is compared with the row count. |
| A join missed `A0123` against `A123`. | The keys had the form of ICD-10. | That exemption ends if more values match without zeros than as they are. |
| `Clinic Total,150` was a patient beside the keys 1000 and 2000, also in a direct load. | A count had to be near the row count. | A key with fewer digits than all others may be a count. |

## Refusals that 0.5.0 did not have, now loaded

| Input | Cause | Fix |
|---|---|---|
| A struct with an unused binary or duration field | Every field was converted. | Such a field is not converted unless the query or schema has its name. |
| A join on the value `total` | Each joined column was checked as a key. | Only one that is joined with the key is. |
| `january.csv` and `february.csv` with an extra column | Only numbers could distinguish parts. | English months can too. |
| `DISTINCT *` over named columns, beside an unnamed index | It applied to every table. | It applies to tables outside a `SELECT` with a named list. |
| Ordering `nullif(day, '0000-00-00')` | The guard did not follow `nullif`. | It omits the dates that `nullif` removes. |

**Cost.** A column of only `ICU 12` and `Ward 14` needs `as_text` to be ordered. `count(*)` beside a pivot of an exact
total, such as bilirubin's, needs `--exact-spelling`, as `count(*)` alone did. `DISTINCT *` reads a file with trailing
delimiters once more, and a column with phrases is scanned once more.

## What failed

`systolic,130`, `diastolic,80`, `pulse pressure,50` is still refused, and loads with `--exact-spelling`. Comparing
only the columns that the query sums loaded it. But `count(*)` then included subtotals with an unknown or empty label, in
all 4 such cases of `test_subtotal_above_each_visit_is_refused_with_any_label`, so it was undone. The two files differ
only in their words. So do `north.csv` and `rejected.csv` with an extra column, which need `union_by_name`.
