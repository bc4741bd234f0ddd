# A drop and an extension of the schema waited for each other

**Found by** the simulator: seed 51004422 of 0.7.0. A directed test showed it in later code too.

**Symptom.** After rollbacks of the coordinator and a site, with another member dead, the dataset stayed closed.

**Cause.** The coordinator lost a schema, logged the site's view with a snapshot on it, and the site lost the schema before the repair.
The restored snapshot is unusable until the operator adds that schema again. `extend-schema` waited for the dead member's report or drop,
and the drop for a usable snapshot. The steward could end it only by publishing under a new id, which draws and charges again.

**Fix.** The extension is accepted once every site of the proposed roster is repaired, if one of them reports that schema's digest as missing.
The dead member can hold another lost version, but that is so after any drop.

**Test.** `test_schema_that_both_sides_lost_can_be_added_again_for_the_drop_of_a_silent_site`. **Cost.** None.
