# After a drop and rotations, a margin had no `earlier`

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** A margin kept its cost through a drop. After every remaining site had rotated, its estimate named no
earlier release.

**Cause.** Without draws the margin resolves to the lower cost, and only that form was looked up.

**Fix.** The parser returns the digests of all sufficient forms. An estimate, and a refusal at admission, name the newest
release of any.

**What remains, by reading.** A refusal after admission, such as a site's, looks up only the request's own form.

**Test.** `test_*_names_the_earlier_release_at_a_higher_cost` in `tests/coordinator/api/test_margins_after_drops.py`.
