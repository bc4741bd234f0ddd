# Old disks went undetected if the lost time only finished their open attempts

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A release waited for a site when that site's disks and the coordinator's were copied. It was then published.
The copies booted, and the site refused the attempt, because its source had changed. The id gave 409, the site had lost
the charge, and no steward was asked to account for it. `reconcile --repair` found no difference.

**Cause.** A cold start compared attempt and event numbers, and the old log had them all.

**Fix.** During a cold start, a site's status also lists its committed attempts and its floors. A leader logs the votes before it
sends a commit, and closes an attempt before it sends a higher floor. So a commit of an open attempt without logged votes, or a
floor above an open attempt, proves a rollback. Attempts that predate an upgrade or a recorded rollback are exempt.
The rebooted site now asks for `site account`, and the repair reports the release. Its id still gives 409 in this case, as after
any rollback of both sides that loses a site's draw and its rows.

**Wrong guess.** A vote or an abort's answer shows the same commit, but too late: by then the cold start can have ended,
and a rebooted site no longer asks.

**The simulator.** 12 of 2,000 seeds failed with the fix. In each, the simulated cheating coordinator had sent a commit with no log
entry, which no one can tell from a lost entry. That coordinator now omits its own conflicting commits from the check. No checker changed.

**Cost.** Up to 9 bytes per remembered attempt in each status of a cold start, and one pass over the open requests per site.

**Tests.** `test_site_asks_if_it_refuses_an_attempt_that_the_lost_time_published` in `tests/recovery/test_cold_start.py`, and
`tests/coordinator/test_lost_progress.py`, which also reboots at every step of a release and expects no rollback.
