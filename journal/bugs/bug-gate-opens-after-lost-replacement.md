# New releases used a dropped site after a restore lost its replacement

**Found by** an independent tester (a model), on real processes.

**Symptom.** One change added a site and dropped another while a request on the previous roster was open. After a restore, the gate opened on the
previous roster, and the dropped site was charged for new releases.

**Cause.** The [earlier fix](bug-gate-opens-after-lost-drop.md) had two gaps. It required the added site's approval, although no epoch awaits that
site. And it skipped a pinned roster that the archive lacks, which is every roster with a site that joined after the backup. The tester named only
the first gap, and the script showed the second.

**Fix.** A pinned roster that the archive lacks closes the gate. So does a roster with a drop, if every remaining member has approved it. The gate
opens again if an added site then reports without an approval or a snapshot. Every 503 for such a roster names `--withdraw`, and so does the
repair's note if the archive has the roster.

**Tests.** `test_lost_replacement_closes_the_gate_before_the_added_site_reports`, `test_lost_replacement_closes_the_gate_although_the_added_site_is_unknown`,
`test_gate_opens_when_the_added_site_reports_without_an_approval`, `test_repair_names_the_withdrawal_that_opens_the_gate`

**Cost.** After a rollback, a pending replacement closes the gate until the added site reports. One approval of a roster with an unknown site
closes it until the operator repeats or withdraws the change.

## What stays open

A roster that was withdrawn before the backup, with every approval, closes the gate after each rollback. The tester proposed to log withdrawals and
skip those rosters. But lost entries can have proposed it again: it gets the same id and needs no new approval, so it becomes active at once. While a
request on the previous roster is open, the backup and the sites' pins are the same in both histories. Skipping it would release on the wrong
roster. The same holds for a pending change whose added site is down; the 503 and the status name that site.

A new version for each proposal would separate the histories. It was not tried, because a repeated lost change must get the lost roster's id.

The strict xfail `test_roster_that_was_withdrawn_before_the_backup_leaves_the_gate_open` shows it.
