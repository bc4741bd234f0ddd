# The amount of `site account` could be spent again

**Found by** an independent tester (a model), in two ways. Repeating a lost `site budget --set`, as the command advises,
undid the subtraction. And the total stopped at what was charged and reserved, so a later refund freed the rest.

**Cause.** The amount was subtracted from the total once, and not remembered.

**Fix.** The ledger keeps the amount, and subtracts it from every later total. The coordinator's view returns it after another
restore. What a reservation keeps from being subtracted is taken from the next refunds, also when `site restore` lowers a total.
Adding the amount to the charges would make the two ledgers differ for good.

**Tests.** `test_later_total_keeps_the_account_of_the_lost_time` and
`test_refund_does_not_return_what_the_steward_has_accounted_for` in `tests/site/test_site_restore.py`.
