# `--sql` lost renamed and unnamed columns

**Found by** an independent tester (a model).

**Symptom.** `union_by_name` split `Last Visit` from `LAST_VISIT`, and `COLUMNS('^Dx')` missed `Dx 2`. An omitted `#`
column shifted positional aliases and changed `DISTINCT *`.

**Cause.** Staging renames headers after the query's words, and omits those without a letter or digit.

**Fix.** Each is refused. Showing unnamed columns was rejected, since an index that pandas wrote would then defeat
`DISTINCT *`.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** A bound plan has no `*`, so the check reads the query's tokens. It checks each string of a computed
pattern separately. [Later fixes](bug-sql-unchecked-expressions.md) cover variables, macros and trailing columns.
