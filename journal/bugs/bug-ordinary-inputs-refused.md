# Stricter loading refused ordinary inputs

**Found by.** An independent tester (a model), comparing loads with 0.5.0. No release had it.

| Symptom | Cause | Fix |
|---|---|---|
| The title `Period,2024-01-01,2024-12-31` was a row. | Any date or number beyond a label's first value counted as data. | A line is a title if no field with a digit can be a key. |
| Manifests stopped a load, and Excel's `~$export.xlsx` was `data_drift`. | Only exact names such as `manifest.json` were skipped. | Lock files and descriptions of a data file are skipped. |
| The category value `Total` in the last row was a summary. | The check ignored the schema. | A declared value is no label. |
| The row `smoker,P2,` was a second header. | Its first field equals the column's name. | A record whose key has the shape of the previous row's key is a row. |
| `timestamp >= '2024-01-01'` was refused. | The formats differ, which matters only for `>` and `<=`. | `>=` and `<` accept an ISO prefix. |
| A draft refused its own source in 6 of 6 log-normal samples. | Its margin was half the range, and it no longer declares `rare_outliers`. | A right-skewed column gets a margin of five times its range. |

**Test.** `test_misreads.py`, `test_sql_misreads.py`, `test_source_listing.py` and `test_draft.py` in `tests/store`.

**Cost.** A mean that is clamped to a skewed column's drafted bounds has more noise, and a rare marker
such as 999 is likelier to lie within them. A draft still refuses
an extreme value, since accepting it would either erase or publish it.

A further independent tester (a model) broke four of these changes (`tests/store/test_undetected_misreads.py` and
`test_absent_sources.py`). The wider margin for skewed columns is undone: it loaded a missing-value code of 99
silently, which is worse than a refusal. A record that holds the key's name is no longer exempt from the header
check. More spellings of months count as ordered. Files beside a deleted source stay skipped. The suggestion for
`E9500` is now `E950.0`.

A third repair loads the remaining cases. A line is a title if it has no key, and half of its fields are words
that no row has. A last row that starts with `Total` is a patient if its key cannot be a count or a sum.
[The guard](bug-sql-text-guard.md) orders names and concatenated timestamps, and
[a draft](bug-draft-erases-values.md) covers a long tail. An unread table with exactly the columns of one in use
is still refused, since it may be a part of that table.

An independent tester (a model) then found two wrong counts. A ward's `Total` made the last `Total` look like a
value, so both loaded as patients. The last key is now compared only with those of unlabelled rows. A row above
the header was skipped if its GUID had three adjacent letters, so a key with a digit and no space is never a word.
Also, one `1.02` made `1.015` ambiguous in a comma-separated file, which needs no proof (`test_misreads.py`).

Differential loads by another tester (a model) found more totals that loaded as patients: `30.0` among float keys, a
word with a hash's length, and totals per ward if the query renamed the key. A count's format is now removed first, and a
query repeats the check with its traced key. A row with the state `ID` is no header if its key has its neighbour's letters.

**Refusals that must remain.** `t.csv` and `other.csv` with equal columns are either two tables or two parts of one.
The files and the query `FROM t` are the same in both cases, and the correct counts differ. So the load stops, and
names a remedy for each reading (`test_sql_misreads.py`). The same holds for [a real `Total`](bug-subtotals-read-as-events.md),
which needs an option beside a key that may be a count, and for [a title that fits the columns](bug-csv-lines-unaccounted.md).

**Smaller refusals.** An independent tester (a model) found that LOINC's `2093-3` counted as a month, and that a final
`ORDER BY` was checked after a `WITH`. A draft omitted a column that was empty in its first 200,000 rows, and now reads on
until each column has 100 values (`test_sql_misreads.py`, `test_draft.py`). An empty `part-1.csv` still stops a load,
since a failed export leaves the same file.
