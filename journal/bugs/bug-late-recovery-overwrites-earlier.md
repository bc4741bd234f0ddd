# A late recovery replaces a newer release as `earlier`

Found by an independent tester (a model). A dropped site returned, its lost release was recovered, and estimates then named that one.

**Cause.** Every saved release overwrote the index, since publications are otherwise in order.

**Fix.** A recovered release leaves an entry with a higher attempt number.

**Test.** `test_late_recovery_keeps_the_newest_earlier_release`
