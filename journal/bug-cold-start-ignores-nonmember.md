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

**Still open.** A report that arrives after the last member's is too late, because the sites have then ended their own
check. The first test shows that, as an expected failure. Waiting for every registered site was considered, and not built: a
dropped site that never returns would block administrators after each reboot.
