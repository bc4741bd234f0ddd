# Spending under a clock behind escaped the period cap

**Found by** an independent tester (a model). One release under a clock 40 days behind let a site spend 0.181
in a day under a cap of 0.1.

**Cause.** Only spending that was dated in the future was corrected.

**Fix.** The ledger records each backward step of the clock. Once the clock regains the day that it had left,
the spending in between also counts from its date plus that forward jump. Dating it on the highest day seen
would be simpler, but after one reading a year ahead, a year's spending would accumulate on that day.

**Tests.** `tests/site/test_spending.py`.

**Cost.** If replicas' clocks disagree at midnight, one day's spending can count a day longer.

**Still open.** A clock that is behind, but not before the site's previous vote or steward command, gives the
same log as a correct one. `test_clock_behind_by_less_than_the_idle_time_keeps_the_cap` is expected to fail.
