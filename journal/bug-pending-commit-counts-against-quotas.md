# Open: after a rollback, a pending release's commit counts against every quota

**Found by** an independent tester (a model), on a running cluster, in a review of `bug-quota-exceeded-after-rollback.md`.

**How it showed.** Ada's release of 0.6 was committed at one site, and pending in the backup. The restore lost no charge.
Ben's request for 0.6 of his unused quota of 1 got `quota_exceeded`, with the advice to repair. It succeeded 3 s later.

**Cause.** A site reports the sum of its charges, which includes commits in progress. The logged amount falls only with the
site's first status after their publication, and a status is sent every second. The refusal costs nothing.

**No fix was built.** Subtracting the reservations would hide a lost charge whenever a reserved attempt is not committed.

**Tests.** `test_commit_of_a_pending_release_does_not_count_against_another_quota` is expected to fail. The simulator now
requires that the amount returns to zero after the repair.
