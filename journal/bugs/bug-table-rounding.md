# A table rounded an interval to one point

**Found by.** An independent tester (a model).

**Symptom.** A mean of 1965.122873 (1965.122593 to 1965.123153) printed as 1,965.12 three times.

**Cause.** Every float had six digits, rounded to nearest.

**Fix.** `client/rounding.py` rounds bounds outwards, with enough digits for two digits of the width.

**Test.** `tests/client/test_tables.py`.

**Cost and alternatives.** A displayed interval is up to 20% wider than the computed one.
