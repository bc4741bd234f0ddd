# A margin was charged again if no activation had recorded the larger roster

**Found by** independent testers (models), as documented limits.

**Symptom.** The repeat of a margin was drawn at the smaller roster's cost, although the sites held a sufficient draw:

- after a drop under 0.7.0;
- after a rollback that lost the larger roster, if the commits had no site count, as those from a site's restore or from before 0.7.0.

**Cause.** Only an activation under rules version 3 recorded the earlier sizes, as a chain from its predecessor.

**Fix.** One record per lineage lists the version and size of every roster that has a network snapshot. `create_network` writes it, so a repair's
rosters count too, and the upgrade fills it from the archive. The chain is deleted.

**Wrong guess.** That a site's restore needed a new field. If the backup has the larger roster, the repeated drop already found the release:
`test_repeat_finds_a_release_whose_sites_were_all_restored` passes without this fix.

**Rejected.** Reading every stored roster: each `network roster --drop` of a series stores a proposal, under which nothing was drawn.

**Test.** `test_margin_stays_free_after_a_drop_under_version_0_7_0`, and `test_repeat_finds_a_release_whose_commits_lack_its_site_count`.

**Cost.** One scan of the network snapshots at the upgrade, and a few bytes per roster. If a margin that 0.7.0 had charged twice has an older,
sufficient release on the same snapshot, its repeat now returns that one, at no cost.

**Five separate drops.** Another tester (a model) showed that only the four latest larger sizes were searched, so the fifth drop charged a margin again.
The limit is deleted. Costs rise with the size, so the parser bisects the sizes, and skips those between equal costs: under 60 canonicalizations
for 1,000 sizes with four costs, in `test_bisection_parses_few_of_many_site_counts`. The other test is `test_margin_stays_free_through_five_separate_drops`.
