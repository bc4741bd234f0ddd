# Open: expressions that the guards of `--sql` do not cover

**Found by** an independent tester (a model), by reading. A developer (a model) confirmed them in process.

| Query | Result | Cause |
|---|---|---|
| `sum(n)` beside `max(ward = 'Total')` | 10 for 5 | Any comparison with a label counts as the statement of its reading. |
| `v LIKE 'NA'` with `--null NA` | Matches nobody | Constants are checked against the tokens, but patterns are not. |

No fix has been tried.

**Test.** `test_query_is_refused_or_correct` in `tests/store/test_known_issues.py`, which is expected to fail. It also shows
that [months in other languages](bug-sql-times-amounts-and-months.md) sort as text.
