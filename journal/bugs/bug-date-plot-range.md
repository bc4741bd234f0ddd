# Plots of dates near year 1 or 9999 failed

**Found by.** An independent tester (a model).

**Symptom.** Plotting quantiles with an edge in year 1 raised an error.

**Cause.** Matplotlib's axis margin and tick locator reach beyond the data, and so beyond the calendar.

**Fix.** The axis is clipped to the calendar, and has explicit ticks near its ends.

**Test.** `tests/client/test_tables.py`.
