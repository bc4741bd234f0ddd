# `--sql` ignored a `--null` token in an input of another name

**Found by** an independent tester (a model).

**Symptom.** With `--null score=99`, `coalesce(score, old_score) AS score` loaded each 99 of `old_score`. 0.5.0 was
right.

**Cause.** A numeric token was dropped for the whole result if any input had the result's name.

**Fix.** `ValueTracer` finds the inputs that a result passes on without arithmetic. If one has the token, the load names
the option to add.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** One more trace of each plan, and a scan of such an input. The load refuses what 0.5.0 read correctly.
