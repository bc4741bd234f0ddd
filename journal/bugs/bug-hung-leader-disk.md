# A leader with a hung disk was never replaced

**Found by** an independent tester (a model). With 20 ms between replicas, it led until its overlay was full,
and then no release finished.

**Cause.** The disk term of a score is capped below the limit that such followers set.

**Fix.** A leader hands over once a write has blocked it for 5 s while its followers commit, and the status
reports that disk.

**Test.** `test_leader_with_a_hung_disk_is_replaced_at_any_distance`.
