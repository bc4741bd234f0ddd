# A release got 404 after a restore from before its dataset and its sites

**Found by** an independent tester (a model).

**Symptom.** The backup predates a dataset, and the joining of each of its sites. After the restore, its published releases got 404.

**Cause.** An unknown id waits only for the sites that the coordinator can name. A restore deleted the unused invitations, and so those names.

**Fix.** A site with an unused, unexpired invitation is awaited like a dropped one, until it has joined again and is repaired, or is removed.
`network remove` now accepts every awaited site. Before, the status advised that command for a site that it refused as unknown.

The first fix covered only restores and overrides. A second tester (a model) got the 404 on old disks, and for a site that had been removed and
invited again. Now every epoch awaits the invited sites, and so does the restore of an earlier version's backup.

That included every expired invitation, because the log's clock has advanced when the epoch starts. A third tester (a model) showed that one
such invitation made every unknown id 503, so the Python client did not resend a lost request. A cold start now records the log's time, and
the epoch ignores the invitations that had expired by then. An epoch without an open check has no such time, and still awaits them all.

**Cost.** After a rollback to a state with an open invitation, an unknown id gets 503 until the operator acts. The status names the site.

**What remains.** If the invitations are lost too, [no party can name the sites](../rollback-limits.md#information-that-no-party-holds).

**Tests.** `test_unknown_release_waits_for_a_site_that_the_backup_had_only_invited`, `test_restore_admits_only_the_confirmed_sites`,
`test_unknown_release_waits_for_an_invited_site_after_any_rollback`,
`test_expired_invitation_is_awaited_only_if_lost_entries_can_have_used_it`
