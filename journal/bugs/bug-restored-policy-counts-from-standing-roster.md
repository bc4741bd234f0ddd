# After two rollbacks, a standing approval counted from a roster that no steward had approved

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** One of three sites was out under K = 1. A site and the coordinator were rolled back, and the steward set
K = 1 again. The site then approved by itself a roster of itself alone.

**Cause.** The restore cleared `approved_roster_id` with K. The new setting then took the newest pinned roster, which a standing
approval had pinned.

**Fix.** The restore clears only K. If it still loses the id, because the two copies differ or the roster is unknown, the
steward must pass `--confirm-roster`.

**Test.** The two `test_setting_*` tests in `tests/site/test_standing_approval.py`.
