# A parent code, an unqualified column or an edge silently gave another count

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The class `M01AH` on a code axis, or an OMOP ingredient in `codes`, counted 0 with no warning. | `exact_code` read no axis and no vocabulary, and only an estimate had it. | `exact_codes.py` runs with the canonicalization, so `Code-Warnings` has it too. |
| `labs m WHERE value > 7` read the patients' `value`. | A bare name never meant the event's column, unlike in SQL. | It is refused if both exist. The builder defines another name. |
| A quotient of 1/3 was below the edge 1/3. | A quotient rounds to the nearest unit, and an edge rounds up. | Such an edge is refused. |

Both refusals are an `UnmatchableCode`, so a saved release can be repeated. Rounding the edge differently would have given the same
request a new draw. A parent code is not refused, since rows can have it.

**Wrong guess.** The first version took an axis's column from the bound statistics, where a code axis is already an integer.

**Left.** An extension that adds an event column with a patients' column's name makes a saved cohort invalid if its `WHERE` has that bare name.

**Tests.** `tests/query/events/test_code_checks.py`, `test_ambiguous_input.py` and `tests/integration/test_code_names.py`.

**Cost.** 4 µs of a count's canonicalization of 90 µs, and 11 of 170 with a code. The prefix check reads a list's 256 shortest codes.
