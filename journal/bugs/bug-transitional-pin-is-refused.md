# A pin of a transitional roster was refused although its sites were the members

**Found by** the fault run (`restore_both` and `roll_back_coordinator`, seed 2). The rollbacks only supplied the roster changes.

**Symptom.** One change replaced a site while a release was decided, so that release finished under the transitional roster of the sites that stayed.
A later drop left exactly those sites. A request that pinned the release's snapshot then got `snapshot_retired`.

**Cause.** Only active and recovered rosters were indexed by their members.

**Fix.** An activation indexes its transitional rosters too.

**Cost.** Two small records per transitional roster.

**Test.** `test_pin_of_a_transitional_roster_works_once_its_sites_are_the_members`
