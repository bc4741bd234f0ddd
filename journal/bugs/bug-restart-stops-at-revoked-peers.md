# The runbook's remedy for a site that a restored copy had revoked did not work

**Found by** an independent tester (a model), on running clusters.

**How it showed.** After `certificates renew`, `cluster restart` failed at its first replica after 120 s, and releases still waited. It
passed when that replica rejoined before it reached the coordinator.

**Cause.** The restarted replica got the copy's revocation list from the coordinator, and refused its two peers. The command waited
for it to have a leader, which needs a second restart.

**Fix.** A replica reports the peers whose certificates it refuses as revoked. The command does not wait for a leader that only they
could supply, and restarts such a peer without the check for a quorum. The site served nothing with those certificates anyway.

**Test.** `tests/recovery/test_restart.py`.
