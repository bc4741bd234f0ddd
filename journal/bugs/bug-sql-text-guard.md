# The guard of `--sql` accepted wrong comparisons of text

**Found by.** Two independent testers (models).

**Symptom.** `visit_date >= '20240101'` selected nobody. A second spelling after 5,000 values, numbers
among words, GUIDs in two cases, `ALTER ... TYPE` and `IN [...]` escaped too.

**Cause.** The guard read a sample, ignored constants, and switched off unless most values were numbers.

**Fix.** `sql/facts.py` groups every value of a column by format in DuckDB, and searches whole columns
for two spellings of one value. Simple string functions are replayed on the column, so `lower(sex)` is
judged by its results. One number or date suffices for a refusal. Uses that the plan does not show are
refused.

**Test.** `tests/store/test_sql_misreads.py` and `tests/store/test_load_properties.py`.

**Cost.** One or two more scans of each compared column. Some queries that were right by luck, such as
`time >= '2024-01-01'` on timestamps, now need a parser.

**What failed.** Checking `list(DISTINCT code)` refused ICD-9's `250.0` beside `250.00`, although it
keeps both. A test joined `0071` with 0 and 1, which gives the right result, so it now uses `0001`.

## From refused uses to accepted ones

Testers then showed that `LIKE '2024%'` on `15/03/2024` selected nobody, as did constants that passed through
`unnest` or `COLLATE`. The guard listed bad uses and bad formats, and accepted the rest.

Now each function that turns text into another type must belong to a checked class, and an unknown one is refused
on any column with a digit. Functions of constants are evaluated, and text of unknown origin cannot be matched
with such a column. A pattern must fit a date's format, and must not miss a value because of its spelling.
`sql/text_order.py` lists the safe orderings, which also refuses `Visit 9` beside `Visit 10` and foreign months.
It admits `day || ' ' || clock`, names such as `5-FU`, and `list(code ORDER BY code)` unless the order is read.

This costs a scan per pattern. A join on text that several columns form, and `hash`, now need `as_text`. Words
are still ordered alphabetically, since nothing shows that `low` should precede `high`.

Another tester found three more gaps. A cast read `NaN` as a number above all others, `split_part` was no
substring, and `Y` equalled `Yes` only in a column without a word such as `Unknown`. Each is now refused.

**ICD constants.** An independent tester (a model) selected nobody with the other spelling in a range, an ICD-9
list and `LIKE '%E119%'`. These are now refused. Ordering ICD-10-CM, which `M1A` beside `M10` had prevented, is
accepted again (`test_sql_misreads.py`). `left(code, 4) = 'E119'` is refused too if a substring starts with `E11.`.

**Other spellings in patterns.** Independent testers (models) selected nobody with `regexp_matches(code, '^E119')` on
`E11.9`, and with `LIKE '%25001%'`. The guard rewrote the pattern, which works only for known forms. It now
applies the unchanged pattern to each value's other spellings. `V10` preceded `V9A`, since both had the form of
ICD-10-CM's `M1A`. That exception now lists the real categories, and needs a code with a point in the column.

`code = 'E11.9' OR code = 'E119'` was refused, because each comparison was judged alone. The alternatives of one `OR`
are now one list. `parse_integer(id)` was refused for a `--null` token that a join omits. A null that only casts and
parsers handle reaches the result's key or no row, so the result's own check suffices.
