# The drop of a dead site stayed inactive after another site had postponed a vote

**Found by** an independent tester (a model), in a review of the fix in `bug-staying-site-ends-drain.md`.

**How it showed.** A restored site postponed its vote on a committed pooled release, and the site that was being dropped
then died. The drop never became active, even once the restored site could vote.

**Cause.** The drain's timeout pauses while a site that stays is late, and that included the sites which postponed the last
finished prepare. Only the end of the next round replaced that list, and a round with a dead site never ends.

**Fix.** A postponement expires once the current round is 5 s old. The drop then takes at most 5 s more.

**Found on the way.** Nothing named the site for which a drop waited, and `waiting_for` was empty for the new pooled releases
that the drop held. `cluster status` now names the site, and `waiting_for` includes it.

**Tests.** `test_earlier_postponement_does_not_prevent_the_drop_of_a_dead_site` and
`test_drop_and_the_releases_that_it_delays_name_the_awaited_site`.

**Why not clear it at the site's next answer.** That answer can be another postponement, and the site is not asked again
until the round ends. The first test has that case too.
