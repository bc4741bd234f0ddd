# A life table omitted rows, and intervals with sampling error covered 5 to 86%

**Found by** independent testers (models).

| Script | Effect | Cause | Fix |
|---|---|---|---|
| `study/survival_first_edge` | A survival of 1 for 0.6 | Only the last edge was checked. | A first edge above `min_time` is refused. The first fix had a constant 0, which an independent tester (a model) showed to refuse complete tables. |
| `derived/survival_omits_null_times` | 0.5 for 0.95 | The null cell was cut off unread. | It is refused above four margins. At one margin, noise alone would refuse one table in 40. |
| `derived/survival_interval_omits_bin_bias` | Coverage of 5% | The estimate assumes censoring at the middle of a bin, and the interval had no allowance for that. | The interval extends to the curves with all censoring at the start and at the end of each bin. |
| `derived/adjusted_ratio_ignores_weight_variance` | Coverage of 63 to 80% | The strata's sizes counted as constants. | Their variance is added, from the derivatives that the noise already used. |
| `derived/rate_interval_assumes_constant_hazard` | Coverage of 86% | Poisson's interval needs a constant hazard or a rare outcome. | A mean releases no spread of the times, so no interval can avoid that. The table's note and its JSON name the assumption. |

Every derived table is of the rows within its axes' edges, also if it sums over such an axis. Its heading now says so. Quantiles
skip the null cell, as means skip null values.

**What it costs.** With sampling error, a survival interval no longer shrinks below the effect of a bin's censoring.
`test_life_table` expected Greenwood's width, and now expects that plus the range. Null times of under four margins are still omitted.

**Tests.** `tests/client/derived/test_population_coverage.py` has 150 random settings, with up to 10 million rows, which were not used
to choose the formulas. The refusals are in `test_outcomes.py`.
