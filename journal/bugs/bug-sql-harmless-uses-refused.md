# New checks of `--sql` refused four queries that 0.5.0 read correctly

**Found by** an independent tester (a model). No release had it.

| Refused | Cause | Fix |
|---|---|---|
| Ordering `BOS-01` and `NYC-02` | They have the format of months. | Texts that are numbered consecutively from `01`, each number once, are no months. |
| `try_cast(nullif(v, '') AS INT)` beside the text `NULL` | Every comparison with `''` was a test for a missing value. | One in a `nullif` directly below a cast is not. |
| `coalesce(v, '') LIKE 'E11%'` beside `NULL` | So was every `coalesce`. | It is not if each constant has a digit from 1 to 9, and the default has none. A word that neither the default nor any marker contains, as in `'sep%'`, counts as such a digit. |
| `replace(v, '8888', '')` beside `88.88` | `8888` was taken for an ICD-9 code. | It is exempt, as `9999` is. |

**Wrong guess.** Exempting every `nullif(v, '')` would let `list_count([nullif(v, '')])` count the marker.

**Test.** `tests/store/test_sql_null_markers.py` and `test_sql_open_issues.py`.

**Open.** Those files have expected failures for `BOS-01` beside `NYC-01`, and sodium's `NA`. No fix was tried.

**Cost.** A second tester (a model) found that the first and the last exemption kept two misreads of 0.5.0.
[The first is removed, and the last is narrower](bug-sql-months-and-8888.md).
