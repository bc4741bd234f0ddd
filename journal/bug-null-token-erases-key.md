# A query's `--null NA` erased the key `NA`

**Found by.** An independent tester (a model), comparing loads with 0.5.0. No release had it.

**Symptom.** With two-letter keys, a join of persons and visits loaded 51 of 52 patients.

**Cause.** Tokens apply to a query's input columns of the key's name, so that events with the foreign key
`NULL` do not form a patient. That also erased a real key.

**Fix.** The load stops if a matched token is as long as another key without a digit in that column.

**Test.** `test_token_does_not_erase_an_alphabetic_key` in `tests/store/test_sql_misreads.py`.

**Cost.** Such an export needs `--null COLUMN=TOKEN`.
