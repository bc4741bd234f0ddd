# No policy let a restored site recover a pooled release of an earlier roster

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** After a pooled release with t = 0, one site replaced its keys. Another site and then the coordinator were restored.
Every repair exited 1 with "has lost its values", and the release stayed unknown.

**Cause.** A restored site votes again before its values leave. Its t referred to the new roster, so the old keys counted as one more
colluding site. `--confirm-roster` accepted only pinned rosters, so no command could express the earlier consent.

**Fix.** It accepts every recorded roster of the dataset. After a restore, the newest must still be confirmed first.

**Rejected.** Skipping the check for a restored release would let a coordinator invent one with less noise.

**Test.** `test_steward_can_allow_the_pooled_release_of_an_unpinned_roster`, and the tester's script.

**Cost.** The steward sets t twice. In between, new pooled releases can get more noise.
