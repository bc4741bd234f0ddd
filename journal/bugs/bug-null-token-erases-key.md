# A query's `--null NA` erased the key `NA`

**Found by.** An independent tester (a model), comparing loads with 0.5.0. No release had it.

**Symptom.** With two-letter keys, a join of persons and visits loaded 51 of 52 patients.

**Cause.** Tokens apply to a query's input columns of the key's name, so that events with the foreign key
`NULL` do not form a patient. That also erased a real key.

**Fix.** The load stops if a matched token is as long as another key without a digit in that column.

**Test.** `test_token_does_not_erase_an_alphabetic_key` in `tests/store/test_sql_misreads.py`.

**Cost.** Such an export needed `--null COLUMN=TOKEN`.

**Second fix.** That rule still erased `NA` beside `ALICE`, and refused `NA` beside `NB`, which 0.5.0 loaded. No
token applies to a column of the key's name any more. The load instead stops where the token would do harm: if
the query tests that column for `NULL` without naming the token, or if it becomes a key unlike the others.

**Third fix.** An independent tester (a model) found that `md5(id)` or a prefix hid the token, so events without a
key became a patient. A query that computes the key must now name the token. A parser reads it as null.

**Fourth fix.** Differential loads by another tester (a model) found that `as_text`, `hash(parse_integer(id))` and an
unrelated constant `'NA'` each hid the token again. The key is now traced through values of every type, and the query
must compare that column with the token, or test its parsed value for null (`test_sql_misreads.py`).
