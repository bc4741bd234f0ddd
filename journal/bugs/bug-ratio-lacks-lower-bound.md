# A ratio had no lower bound without reference events, and an estimate without bounds

**Found by** a trial (a model).

**Cause.** Fieller's bounds were both dropped if the divisor could be zero. For quantities that cannot be negative, the
accepted ratios are then a half-line, whose end is the smaller root. The estimate was hidden only in the builder.

**Fix.** The smaller root is computed in the form that holds for any leading coefficient, and counts are declared
non-negative. `omit_unbounded` removes an estimate without an upper bound, for every rate and ratio. For 30 outcomes
against none, the bound is 6.35, where the exact conditional one is 8.0.

**Test.** `tests/client/derived/test_outcomes.py`. The coverage tests pass with the new bounds.
