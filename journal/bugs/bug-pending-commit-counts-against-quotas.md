# After a rollback, a pending release's commit counted against every quota

**Found by** an independent tester (a model), on a running cluster, in a review of `bug-quota-exceeded-after-rollback.md`.

**How it showed.** Ada's release of 0.6 was committed at one site, and pending in the backup. The restore lost no charge.
Ben's request for 0.6 of his unused quota of 1 got `quota_exceeded`, with the advice to repair. It succeeded 3 s later.

**Cause.** A site reports the sum of its charges, which includes commits in progress. The logged amount falls only with the
site's first status after their publication, and a status is sent every second. The refusal costs nothing.

**Fix.** Subtracting the reservations would hide a lost charge whenever a reserved attempt is not committed. So a report now
logs two bounds: the whole excess, and the excess less the site's reservations. A request starts only if it fits under the
upper bound, and is refused only if it does not fit under the lower one. Otherwise it waits for a later report.

**Cost.** Such a request waits until the reservations end or the repair runs. Before the repair, a status that tightens either
bound adds a log entry.

**Tests.** `test_commit_of_a_pending_release_does_not_count_against_another_quota`,
`test_reservation_of_a_pending_release_does_not_hide_a_lost_charge`, and on real processes `tests/recovery/test_pending_commits.py`.
