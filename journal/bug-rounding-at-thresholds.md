# Rounding errors moved sliced edges, and skipped a confirmation

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The edge 13 of `np.arange(3, 20, 0.1)[100::10]` became 13.1. | The tolerance grew with an edge's index, which in a slice is not its number of steps. | A list that has a float of over 15 digits gets the tolerance of 20,000 steps. Giving it to every list would change a literal such as `13.000000000001`. |
| The console spent 0.01 of a quota of 0.1 without asking. | `0.01 / 0.1` is below 0.1 in floating point. | The share is rounded to 12 digits. |

**Tests.** `test_computed_edges_have_no_rounding_error`, `test_exactly_a_tenth_of_the_budget_needs_a_confirmation`.

A second tester (a model) sliced `np.arange(-3, 3, 0.1)` at its computed zero, 2.7e-15, which still excluded the rows
with value 0. The error bound now follows the second edge too, if that one is computed.
