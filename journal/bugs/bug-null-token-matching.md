# `--null` missed markers and erased real values

**Found by.** Two independent testers (models).

**Symptom.** Tokens missed `COLUMNS(...)`, timestamps and `1900-01-01 00:00:00.000`. They erased a sum
of 99 and a renamed category's `None`.

**Cause.** Staging applied tokens only to columns that the query named, and the result got them again.
Dates matched as text, and a token's number was always read with a point.

**Fix.** Every input column is cleaned, and its error is raised only if the query depends on it. A
numeric token does not apply again to a result that depends on its column. Numbers and dates match by
value under the file's conventions. If only one reading matches, or an erased value is declared under
another name, the load stops.

**Test.** `tests/store/test_misreads.py` and `tests/store/test_sql_misreads.py`.

**Cost.** A second trace of each plan.
