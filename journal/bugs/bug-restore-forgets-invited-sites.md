# A release got 404 after a restore from before its dataset and its sites

**Found by** an independent tester (a model).

**Symptom.** The backup predates a dataset, and the joining of each of its sites. After the restore, its published releases got 404.

**Cause.** An unknown id waits only for the sites that the coordinator can name. A restore deleted the unused invitations, and so those names.

**Fix.** A site with an unused, unexpired invitation is awaited like a dropped one, until it has joined again and is repaired, or is removed.
`network remove` now accepts every awaited site. Before, the status advised that command for a site that it refused as unknown.

**Cost.** After a restore of a backup with an open invitation, an unknown id gets 503 until the operator acts. The status names the site.

**What remains.** If the invitations are lost too, [no party can name the sites](../rollback-limits.md#information-that-no-party-holds).

**Tests.** `test_unknown_release_waits_for_a_site_that_the_backup_had_only_invited`, `test_restore_admits_only_the_confirmed_sites`
