# Derived intervals covered less than 95% near a bound

**Found by.** An independent tester (a model).

**Symptom.** Differences and ratios covered 75% to 82% near a share of 0% or 100%. A wider simulation
also found 72% for means, 90.5% for counts with very little noise, and 92.5% for one proportion.

**Cause.** MOVER reads each side of an interval as a variance, and got sides that were clipped to the
range. A count's integer margin of 0 implied no variance either. Wilson's interval had no continuity
correction.

**Fix.** Each side is at least the unclipped first-order noise margin, and only the result is clipped.
Counts use the noise radius and Poisson's score interval. Score intervals have a continuity correction.
The sampling error of a variance's mean and standard deviation allows for rare rows at a clamp that the
sample lacks.

**Test.** `tests/client/test_coverage_near_bounds.py`: 81 of its first 180 cases failed before. The
comparison with SciPy in `test_analysis.py` now names the corrected Wilson interval, with the same
tolerance.

**Cost and alternatives.** Intervals near a bound are wider. The first fix still gave 93.4% where one
group had so few rows that its interval spanned the whole range; the bounds are now combined directly
there. In 500 random settings of 2,000 trials, the median coverage per kind was 95.8% to 99.4%, and the
lowest single figure 93.8% (standard error 0.5 points).
