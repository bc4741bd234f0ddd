# Open: inputs that the checks of a load misjudge

**Found by** two independent testers (models), with the unchanged commands. No fix has been tried.

Twelve cases load with a wrong result. An earlier commit refused the first three, which the fixes of false refusals let in.

| Case | Cause |
|---|---|
| `North Total` after one event per key | `summary_phrases.py` needs more events than labelled rows. |
| `Patient Total` with a count in a text column | It skips a column whose events have no number. |
| `v = 'E11.9' OR CASE ... THEN v END = 'E119'` | `_trace_conjunction` merges alternatives by their origins alone. |
| `sum(n)` beside `max(ward = 'Total')` | Any comparison with a label counts as the statement of its reading. |
| The other eight | No check covers them. |

Six unambiguous cases are refused, although 0.5.0 loaded them. For example, `_clean_array` converts every field of a
struct, and so refuses an unused binary or duration field, also when a snapshot is published again under its id.

**Test.** `tests/store/test_sql_open_issues.py` has each case, as an expected failure.
