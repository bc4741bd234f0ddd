# `--sql` accepted conversions and selections that misread a value

**Found by** an independent tester (a model). Each gave a wrong count without a message.

| Symptom | Cause | Now refused | Still unchecked |
|---|---|---|---|
| `strptime` gave the years 24 and 2055, or swapped day and month. `try_strptime` lost dates without a time. | A stated format was trusted. | Each of those readings | `%y` up to 2039; a column concatenated with another |
| The OMOP recipe lost the events of the person `1.23457E+11`. | Only joins of text were checked for rounded keys. | `parse_integer` of such an identifier | A column that is not named like an identifier |
| `arg_max` and `any_value` selected the text `NULL`. | Every function that returns text was exempt. | A marker in those, in `mode` and with `IGNORE NULLS` | |
| `--null NA` erased sodium before a pattern or a join with `VALUES`. | Only `=` and similar tests were checked. | A pattern or a list that names the token | A lookup table in a file |
| `substr(day, 7, 4)` missed the year of `1/5/2024`. | Dates of different widths had one format. | An offset that selects different fields | A column whose dates all have one width |
| Removing `[^0-9.]` made 510 of `5-10`. | The check knew only texts with one number. | A range, a ratio or an exponent | Other texts with two numbers |

**Test.** `tests/store/test_sql_conversions.py`.

**Cost.** Up to three scans per `strptime`. A real two-digit year from 2040 on needs `as_text`.
