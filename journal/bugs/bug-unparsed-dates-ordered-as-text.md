# A query ordered months and times as text

**Found by.** An independent tester (a model).

**Symptom.** `arg_max(dose, recorded)` selected the earlier visit for `01/2024`, `Jan 2024`,
`15/03/2024 0830`, Java's default timestamps and `9:30`. The count was 0 instead of 10.

**Cause.** The check accepted any text that the load's parsers do not read.

**Fix.** It also refuses to order text that has the form of a date, a month or an unpadded or 12-hour
time, and names `strptime`.

**Test.** `tests/store/test_sql_misreads.py`. The list of refused forms was later replaced by
[a list of accepted ones](bug-sql-text-guard.md).

**Cost.** A column of names with a value such as `May 2` needs `as_text` to be sorted.
