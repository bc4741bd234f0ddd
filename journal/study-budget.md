# How many studies a budget buys

## Problem

A feasibility study is 34 numbers: 8 attrition rows, 2 group sizes, 8 means, 8 standard deviations and
8 prevalences, plus per-site values. The goal was 10 times more studies from one (epsilon, delta) than
one OpenDP Laplace query per number gives. Such a ratio is easy to inflate, so the baseline was the
first decision. `benchmarks/study_budget.py` reads the study from the tutorial.

## Baselines

All add noise at each site, pool it, and get per-site values free. Accuracy is each number's noise
standard deviation, to first order. A simulation with OpenDP's sampler and ours (1,000 trials, 40
sites) put the baseline's error at 0.91 to 1.06 of ours, median 1.00. The budget is rho 1, which OpenDP
converts to (7.766, 1e-6).

| Baseline | 3 sites | 40 sites | 40 sites, 10 times the noise |
|---|---|---|---|
| Each number matched, epsilons added | 25.8× | 20.6× | 206× |
| Each number matched, composed as zCDP | 4.7× | 9.6× | 9.6× |
| Worst number of its kind matched, epsilons added | 17.5× | 10.1× | 101× |
| Worst number of its kind matched, composed as zCDP | 2.9× | 2.6× | 2.6× |

The goal is met against Laplace queries as OpenDP composes them, and **missed** against an analyst who
converts them to zCDP. With epsilons added, the ratio has no single value: our cost falls with the
square of the noise and theirs linearly, so any ratio can be had by choosing the accuracy. The
tutorial's costs were fixed before the first run. Exact (privacy-loss distribution) accounting was
not tried; it would help both sides.

## What each choice gains by itself

| Choice | Gain, with each number matched |
|---|---|
| Composition in zCDP instead of adding epsilons | 5.5× at 3 sites, 2.1× at 40 (the quotient of the first two rows above) |
| Gaussian instead of Laplace noise | 2×: at one rho, the variance is 1 / (2 rho) against 1 / rho |
| One cases axis for 8 attrition rows | 2.7× |
| One histogram for 8 prevalences | 10× |
| One variance for the count, mean and standard deviation of 2 groups | 1.5× to 1.85× |

The last three are the per-table ratios under zCDP (5.4, 19.9, and 3.0 to 3.7) divided by the 2×.

- Attrition gains less than its 8 rows suggest. Row i sums i cells, so the gain is the harmonic number
  H(8) = 2.72, and it is 1 if only the worst row has to match.
- The baseline table is 86% of the cost at 3 sites and gains the least. A variance statistic is 2 groups
  × 3 sums, but against optimally split, centred sums it gains no more than about its 2 groups do.
- The first clamps (BMI 15 to 55) left the standard deviation's interval at 0 to 5.8 in a group of 2,300.
  With 18 to 45 it was 4.6 to 6.4, at the same cost. This helps the baseline equally.

Considered on paper and not built:

- One histogram of cases × race for both count tables saves one of two charges, but multiplies the
  variance of every attrition row by 8.
- Moments from a 10-bin histogram have about the noise of a variance statistic (weight norms of 0.91
  against 0.71 for the mean, and 0.29 against 0.42 for the variance), plus a bias from binning.

## Intervals for derived tables

- One quadratic serves proportions: Fieller's condition plus Wilson's term. With noise alone, the
  interval covered a population proportion in 8.6% of trials (100,000 rows, rho 0.005), which is why
  every table says which kind it has.
- A quantile's interval spans whole bins, because interpolation assumes a shape within a bin. It
  covers 97.2% or more.
- A total can hold 800,000 noise terms, and the exact Laplace margin is linear in that number. Beyond
  1,000 terms, which no document reaches, the margin is the normal approximation.
- Quantile bounds were first computed in floats, which is wrong for edges beyond 2^53.

## Interface timings

Before the speed work, `python -m benchmarks.interfaces`, with 40 single-replica sites of 2,000 rows, on one shared 32-core
AMD EPYC machine at a load average of 11 to 18. Medians of 3, in milliseconds.

| | One count (9 kB) | 20,000 counts (3.7 MB) | 20,000 means (18 MB) |
|---|---|---|---|
| First-time: HTTP; client; command | 44; 40; 420 | 147; 155; 474 | 386; 436; 793 |
| Repeat: HTTP; client; command | 2.6; 2.7; 338 | 12; 24; 419 | 45; 96; 469 |
| Repeat, command: `--json`; `--csv`; `--sites` | 302; 301; 273 | 318; 664; 760 | 405; 846; 1,240 |
| `to_pandas()`; with `per_site=True` | 1.5; 1.4 | 46; 814 | 94; 1,510 |
| `verify()`; the `verify` command | 6.9; 395 | 131; 534 | 448; 1,056 |
| `get_totals()` | 0.4 | 81 | 224 |
| Notebook view | 0.3 | 31 | 66 |
| Plot of the counts, to PNG | 60 | 394 | 520 |

A command spends about 260 ms starting Python and Typer. The machine was shared, so the
comparisons below are in CPU time, with old and new alternating.

| Change | Before | After |
|---|---|---|
| `verify()` of 20,000 means × 40 sites, the slowest step: decode a site's sums as one flat list, not 20,000 lists | 1,160 to 1,463 ms | 399 to 459 ms |
| A short command: freeze the garbage collector at exit | 308 ms | 271 ms |
| The same command: disable the collector throughout | 386 ms | 398 ms; dropped |

The guess that the client's own imports dominate a short command was wrong: a Typer program with one
option takes 263 ms, much of it to import Pydantic. `to_pandas(per_site=True)` on 800,000 rows takes 0.8
to 1.5 s, because a table holds Python lists. It is now the slowest step, and was left as it is.
