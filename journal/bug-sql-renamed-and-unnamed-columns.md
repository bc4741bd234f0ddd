# `--sql` lost renamed and unnamed columns

**Found by** an independent tester (a model).

**Symptom.** `union_by_name` split `Last Visit` from `LAST_VISIT`, and `COLUMNS('^Dx')` missed `Dx 2`. An omitted `#`
column shifted positional aliases and changed `DISTINCT *`.

**Cause.** Staging renames headers after the query's words, and omits those without a letter or digit.

**Fix.** Each is refused. Showing unnamed columns was rejected, since an index that pandas wrote would then defeat
`DISTINCT *`.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** A bound plan has no `*`, so the check reads the query's tokens. It refuses `DISTINCT *` over any table if one
in use has an unnamed column, and it cannot see a computed pattern or trailing columns with empty headers.
