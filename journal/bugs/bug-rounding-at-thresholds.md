# Rounding errors moved sliced edges, and skipped a confirmation

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The edge 13 of `np.arange(3, 20, 0.1)[100::10]` became 13.1. | The tolerance grew with an edge's index, which in a slice is not its number of steps. | A list that has a float of over 15 digits gets the tolerance of 20,000 steps. Giving it to every list would change a literal such as `13.000000000001`. |
| The console spent 0.01 of a quota of 0.1 without asking. | `0.01 / 0.1` is below 0.1 in floating point. | The share is rounded to 12 digits. |

**Tests.** `test_computed_edges_have_no_rounding_error`, `test_exactly_a_tenth_of_the_budget_needs_a_confirmation`.

A second tester (a model) sliced `np.arange(-3, 3, 0.1)` at its computed zero, 2.7e-15, which still excluded the rows
with value 0. A bound that followed the second edge was too small for `np.arange(-50, 50, 0.1)[500:]`, and turned the
first edge of `np.linspace(eps, 1, 4)` into 0 (a third tester, a model). The bound now follows the measured error of the
first step, and of the steps adjacent to each edge: with the first alone, `[-999, *np.arange(-3, 3, 0.1)[30:]]` kept its
error (a fourth tester, a model).

**Open.** A slice near zero can keep its error after about 1,000 steps of a running sum, or 10,000 of `np.arange`.
Rounding every slice that is near decimals of one scale fixed all 1,152 generated cases, but removed the deliberate offset
of `edges + 1e-9` in 1,029 more of 3,793, against 34 now.
