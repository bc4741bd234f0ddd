# A restored site hid published releases from the coordinator's recovery

**Found by** an independent tester (a model). A site was restored, and later the coordinator. The repair
omitted a release without a message, and another site's newer policy refused its pinned repeat.

**Cause.** The site did not list its `restore_release` events, so the release seemed never to have opened.

**Fix.** The site lists them. Treating them as commits would be unsafe: they rest on the coordinator's word,
and could name a smaller roster. Listing alone gives only a message, since the values are lost. So the recovery
has that site compute the charged draws again and log a vote, with every check of a prepare. Only a yes lets
the values leave. The other sites resend theirs without a vote.

**Tests.** `test_restored_sites_compute_the_draws_of_lost_releases` and
`test_values_of_a_restored_release_leave_only_after_a_yes_vote` in `tests/coordinator/test_successive_restores.py`.

**Cost.** One scan and one audit event per such release. The vote accepts the rosters that were pinned at the
site's restore; the first version refused after any later roster change.

**A replaced roster.** A roster that was replaced in the site's lost time was not pinned after its restore, so its releases
were not recovered. `site restore` now lists the roster of each restored release for the steward's confirmation, and saves it
for those releases alone. Pinning it would also allow new releases on it. See
`test_restored_site_computes_the_draws_of_a_lost_roster`.
