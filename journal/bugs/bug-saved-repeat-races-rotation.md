# A repeat that raced a rotation was drawn again at an unchanged site

**Found by** an independent tester (a model), by reading the code. An oracle that keys each draw by the rows that it
selects then showed it under load too, for 2 requests in one of four runs.

**Symptom.** Under mixed schemas, a site on the older schema returned two values for one statistic on one snapshot, and
charged both. No released version was affected.

**Cause.** The API computes no restrictions for a saved release, and marked the command as needing none. If another site
rotated before the command was applied, it opened a new release without restrictions.

**Fix.** The command states that it has the restrictions of no schema. It is then stale unless its release is saved
on the network snapshot that the admission selects.

**Tests.** `test_rotation_makes_the_repeat_of_a_saved_release_stale`, and the seeded histories of
`tests/coordinator/test_restriction_histories.py`, which delay commands across rotations, extensions and drops.

**A wrong guess.** A checker that keyed draws by definition reported about 6,000 draws without a charge. Those were
definitions that share a restricted draw, and each such draw was charged once.
