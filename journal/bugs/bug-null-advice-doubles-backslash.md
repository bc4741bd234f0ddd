# The recommended `--null` option for `\N` had no effect

**Found by** an independent tester (a model).

**Symptom.** A load of a MySQL export recommended `--null '\\N'`, and failed in the same way with it.

**Cause.** Two messages quoted the token with `repr`, although a shell keeps both backslashes.

**Fix.** They use the draft's quoting, now `problems.quote_token`.

**Test.** `test_recommended_option_for_a_backslash_works_in_a_shell` in `tests/store/test_sql_null_markers.py`.

**Open.** A query is also asked for `--null` where the marker cannot change its result, as in `coalesce(v, '') LIKE 'sep%'`,
or in two columns of one side of a join. The option gives the right rows. That file has an expected failure. No fix was tried.
