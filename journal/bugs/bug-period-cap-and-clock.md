# The period cap depended on one reading of the clock

**Found by** independent testers (models). One release under a clock 400 days ahead let a site spend 0.181
under a cap of 0.1. Separately, an idle site refused the first request of a new period.

**Cause.** Spending was deleted once it was 366 days older than the entry's day. The check before a scan took
the day from the last applied entry, and its refusal was final.

**Fix.** The ledger keeps the latest 732 days that have spending, whatever the clock says, and the check uses
the request's own time. Spending that is dated in the future now ages by measured time: see
`bug-clock-behind-escapes-period-cap.md`.

**Tests.** `tests/site/test_spending.py`.
