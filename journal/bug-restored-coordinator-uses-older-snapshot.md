# Open: a restored coordinator can use an older snapshot

**Found by** the simulator, with seed 900090 of `coordinator_restores`.

**Symptom.** An unpinned release used s6 after the site had rotated further. Its document names s6.

**Cause.** The backup had s3, and a status from before the rollback arrived late with s6. The coordinator admits
requests before each site's current status has arrived. The checker [accepts](stricter-checks.md) the backup's
snapshot in that time, and no other.

**Fix.** None was attempted. Admission could wait for a status that answers the new rollback id.

**Test.** `test_restored_coordinator_ignores_a_status_from_before_its_rollback`, expected to fail. Any change to the
order of simulated events can make that seed pass without a fix.
