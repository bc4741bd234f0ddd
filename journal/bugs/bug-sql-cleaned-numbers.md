# Removing a unit in a query changed the number

**Found by.** An independent tester (a model). No release had it.

**Symptom.** `regexp_replace(result, '[^0-9.]', '', 'g')::DOUBLE` read `5,4` as 54. `TRY_CAST(left(day, 4) AS INT)` was
NULL for `03/15/2024`.

**Cause.** The guard replays such functions, and judged the cast only by their results.

**Fix.** For the least and greatest value of each format, a number that reaches a cast or a parser must be a reading of
the original text. A prefix such as ICD-9's `250` of `250.01` is accepted. A part of a date must not span its fields.

**Test.** `tests/store/test_sql_misreads.py`.

**Cost.** A query that means another part of a number needs `as_text`.
