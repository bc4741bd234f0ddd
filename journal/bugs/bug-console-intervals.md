# The console collapsed intervals, and omitted that of a variance's mean

**Found by** an independent tester (a model). 0.003788 (0.003575 to 0.004) showed as "0.00, 0.00 to
0.00". A variance's mean had no interval, or was missing.

**Cause.** Values always had `scale + 2` places, rounded to nearest. The view read only the standard
deviation's interval.

**Fix.** An interval gets enough places for two digits of its width, and is rounded outwards from the
shortest decimal form. A variance shows both intervals.

**Test.** `tests/console/test_release.py`, in Chromium and Firefox:
`test_narrow_interval_contains_the_signed_one`, `test_mean_of_a_variance_has_its_interval`. Two older
tests compared with rounding to nearest at fixed places. They now compare numbers.

**Cost.** The rows of a table can differ in their number of places.
