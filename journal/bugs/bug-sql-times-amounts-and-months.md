# `--sql` matched times and ordered amounts as text

**Found by** an independent tester (a model).

**Symptom.** A join missed `08:00` against `08:00:00`, and `8:00` against `08:00`. `max` preferred `USD
900` to `USD 1,200`, and `Okt 23` to `Mai 24`.

**Cause.** Times had no folded form, and text that starts with a letter counted as a name.

**Fix.** Both are refused.

**Test.** `tests/store/test_sql_inputs.py`.

**Cost.** Month names are known only in English, German, French, Spanish, Italian, Dutch and Portuguese, mostly as
abbreviations. Others have the form of `Ward 23`, and are [refused by that form](bug-sql-unchecked-expressions.md).
