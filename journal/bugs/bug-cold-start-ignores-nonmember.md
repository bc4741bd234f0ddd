# A cold start ignored a site that was in no roster

**Found by** an independent tester (a model), on running clusters.

**How it showed.** The disks of the coordinator and of one site were copied. A second site was then added to the roster,
and a release was charged. The copies booted. The second site was intact and connected, but no rollback was recorded, and
the first site could spend the lost charge again.

**Cause.** A cold start waits only for the members of a roster, and it also checked only those.

**Fix.** It checks every registered site until the last member has reported.

**Tests.** `test_site_that_the_lost_time_added_to_a_roster_shows_the_rollback` and
`test_reboot_needs_no_report_of_a_site_that_is_in_no_roster` in `tests/recovery/test_cold_start.py`.

**Cost.** While a cold start waits for a member, the removal of another absent site needs `confirm-sites` too.

## A report after the last member's

**Cause.** The last member's report ended the coordinator's check, and with it every rebooted site's own.

**Fix.** The check of the remaining sites continues as `nonmember_check`, which delays no request. Acknowledgements keep the
cold start's id, so rebooted sites stay unchecked, and ask for an account if the late report shows a rollback.

**Tests.** The first test above, and `tests/coordinator/test_nonmember_check.py`.

**Cost.** Until that site reports, or the operator runs `confirm-sites`: its removal is refused, the coordinator stores two
integers per election, and a later restore of the coordinator makes each site that has rebooted ask for an account.

**What remains.** A member can spend the lost charge before that site connects, and a site that joined after the copies
is not checked at all. Until then, every party has the same bytes and messages as after a plain reboot with a dropped site
that never returns. Closing the interval would block all releases after each such reboot. The expected failure is
`test_member_draws_nothing_before_the_late_report`.

**Independent check.** A tester (a model) found that nothing showed the open check. `cluster status` now names the site and the remedy.
