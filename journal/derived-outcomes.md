# Rates, adjusted ratios and survival in the client

Studies on events need incidence rates, survival curves and adjusted ratios. They could be new statistic kinds, or follow
from the existing ones. A mean of the days at risk, by outcome, already holds both the events (its counts) and the
person-time (its sums), and a histogram of those days is a life table. So there is no new kind, identity or cost.

Rates and ratios share one equation: a ratio r is accepted if (N − rD)² is within the noise's variance plus r times a
sampling slope. That is Fieller's interval, Poisson's score interval, and a score form of Greenland and Robins'. The
Mantel-Haenszel and the indirectly standardised ratio differ in one divisor only. Odds ratios and direct standardisation
are not built.

Coverage is the lowest over all settings of `tests/client/derived/test_outcome_coverage.py`, with 2,000 trials each:

| Result | Option | Coverage |
|---|---|---|
| Sums, rates, rate ratios | The first attempt | 94.5% |
| Survival | Sort the estimate and both bounds, as quantiles sort their distribution function | 86.2% |
| | Sort the estimate alone (kept) | 94.6% |
| Standardised ratio | Omit strata whose divisor is within two margins of zero; linearise the rest | 87.9% |
| | Also add the strata's bias bounds linearly (kept) | 94.6% |

Wrong guesses:

- I expected sorting to help the bounds. On a flat curve it moves the lowest of all upper bounds to the last point.
- I expected empty strata to be the hard case. It was 30 strata just at the threshold: a stratum is kept when its noise is
  positive, and that noise is also in its events. The bias adds over strata, while the noise adds in quadrature.

A histogram silently omits rows beyond its last edge, and in a life table those are the survivors. The document does not
hold a defined value's range, so the client cannot tell whether any were omitted. It therefore refuses a last edge of
50,000 or less, unless the analyst declares the longest possible time.
