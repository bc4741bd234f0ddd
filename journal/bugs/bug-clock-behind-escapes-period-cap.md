# Spending under a clock behind escaped the period cap

**Found by** independent testers (models). One release under a clock 40 days behind let a site spend 0.181
in a day under a cap of 0.1.

**Cause.** Spending was dated by one reading of the site's clock.

**The first fix failed.** It recorded each backward step, and shifted the spending by the next forward jump. That missed a
correction in two steps, and a clock that fell behind while the site was idle. One steward command under a clock ahead
made the cap refuse for a further period.

**Fix.** Spending gets the latest day that the site's or the coordinator's clock has read at any vote. It leaves the period
when the site's clock is a period past that day, or when the site's leaders have measured a period on their monotonic clocks,
which they log hourly. A wrong reading, or a cheating coordinator, can only make the date later, and the measured time bounds
that. All rules for shifting and correcting dates are gone.

Measured time alone would be simpler still. But it cannot count downtime or the time that a restore lost, so the period would
no longer be the steward's calendar days.

**What remains.** While the site's clock is a period ahead, a new period has begun. So it has if both sides' clocks were
behind and are corrected, with no earlier vote at the right time.

**Tests.** `tests/site/test_spending.py`.

**Cost.** One log entry an hour per site. After a reading that was ahead, spending ages only while the site has a leader.
