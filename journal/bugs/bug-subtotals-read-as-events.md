# Summary rows were counted as patients or events

**Found by.** Independent testers (models), in five rounds.

**Symptom.** `1,Total,5` after `1,a,2` and `1,b,3` doubled a patient's sum. `Total,30,30` was a patient with the key 30.

**Cause.** At first only the key was checked for a label. Later fixes decided from the row's numbers whether a
label was a value.

**What failed.** Four versions of that arithmetic. Each missed another layout: a total without a number, one per
visit, one above its rows, an outdated count, or a phrase for under 10 keys. Each also refused real values that
equalled a sum. No version can work: `1,Partial,2`, `1,Partial,3`, `1,Total,5` is both three resections and two
with their total, in the same bytes. A load that accepts this file is wrong for one of the two hospitals.

**Fix.** `summary_rows.py` refuses a label in any text column and any row, of CSV and Parquet files, until the
steward states its reading: a declared category value, `--exact-spelling`, or a comparison in the query. Naming `All`
no longer covers `Total` in the same row.

Arithmetic now only adds refusals. For labels in other languages and empty ones, `sql/subtotals.py` compares each
value's sum with that of its key's other rows. That does not depend on the rows' order, or on groups within a key.

**That refused ordinary exports.** Another tester (a model) could not load `Total cholesterol`, the leukaemia `ALL`, OMOP's
source values or the doses 1, 2 and 3. The example above has two readings, but not every file with the word does. It also
loaded `Total` as a patient through `md5(mrn)`, since the key's column was no longer checked, and beside the key `FY2024`.

The key's column is checked again. With one row per key, `summary_keys.py` accepts a label whose keys are no counts or sums.
Among events, a plain `Total` is always refused, and `sql/summary_phrases.py` accepts a phrase whose rows are complete and
have no aggregates. So a phrase such as `North Total` loads if most of its totals are outdated, or the table has no numbers.
Such a file equals one of laboratory results.

**What no fix can do.** Take any table of records that must load, and let a hospital's report use one of its values
as the label of a summary row. The bytes are equal, so that row loads. Only known words and consistent sums can be signs.

**Test.** `test_misreads.py`, `test_sql_misreads.py` and `test_load_properties.py` in `tests/store`.

**Cost.** A real plain `Total` among events needs an option. A direct load reads a Parquet file's undeclared text columns
too, and a column with a label twice. A query scans each text column once more, and for one with phrases, each numeric column.

**Comments.** An independent tester (a model) could not load 7 of 8 questionnaires with one comment `Had a total knee
replacement`, since one of nine small scores had a sum or mean by chance. A sentence with the word in its middle now
needs matches for 10 keys, so fewer subtotals with such a label load. A comment that starts or ends like a label is
still refused by chance, and loads with `--exact-spelling` (`test_sql_open_issues.py`).
