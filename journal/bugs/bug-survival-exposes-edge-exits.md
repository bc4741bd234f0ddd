# A survival curve gave 86.7% where Kaplan and Meier's gives 80.0%

**Found by** a trial with constructed patients (a model).

**Cause.** The life table counted every censored patient as at risk for half a bin. That holds for continuous times. In
days, a patient who is censored at entry has none, and in a bin of one day the share is 0 or 1. `get_survival` had the
same error in bins of one day, and its coverage test used the same formula as its reference.

**Fix.** The share is (w + 1) / 2w for a bin of w days, or (w − 1) / 2w if the time counts the days without the outcome,
as the builder's does. The builder adds an edge at day 1 if the cohort has an exit, and does not show that row.

| Option, compared by reasoning | Result |
|---|---|
| The shares alone | Keeps every saved curve, but is exact only in bins of one day. Exits at entry stay 49% exposed in a bin of 61 days. |
| Also an edge at day 1 (chosen) | Exact for exits at entry, the one day on which they pile up by construction. One more bin of noise. |
| A second edge after each edge | Twice the cells, and a pile of exits one day later is as wrong as before. |
| Release the mean time in each bin | Right to first order for any pile, with √2 times the noise in each count. |

Exits that pile up within a bin still move the estimate. The interval allows for any timing within a bin.

**Test.** `tests/integration/test_cohort_edge_cases.py`, `tests/client/derived/test_outcomes.py`.
