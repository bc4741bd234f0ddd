# `update-site` did not activate a roster that every steward had approved

- **Found by** an independent tester (a model).
- **Effect.** After a coordinator's restore, releases were signed with replaced keys until some steward acted.
- **Cause.** `UpdateSite` was missing from the commands after which rosters are checked for activation.
- **Fix.** It is one of them under rules version 1, as is a join, which can now propose a roster too. A
  repair also recovers the roster with the new keys.
- **Test.** `test_repeated_update_activates_the_roster_that_is_already_approved`. No cost.
