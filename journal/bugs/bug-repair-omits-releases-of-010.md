# A repair omitted releases of version 0.1.0 on an earlier network snapshot

**Found by** an independent tester (a model), with a backup and a cluster of the real 0.1.0.

**Symptom.** After the restore, 11 of 11 such releases got 404, and `network repair` reported success.

**Cause.** A repair finds a release's network snapshot by its id. It tried the current one and those that sites list, and sites of
0.1.0 recorded none.

**Fix.** It then tries those in the coordinator's archive that have one reporting site's snapshot. A network snapshot that only the lost history of 0.1.0 had is recorded
nowhere; its releases return when they are sent again.

**Wrong guess.** That only unsigned commits need it, which would have bounded the cost. A second tester then lost a release whose sites had all been
restored, since `site restore` records no network snapshot either. The archive is now read once per site snapshot instead.

**Test.** `test_release_returns_if_only_the_archive_has_its_network_snapshot`.
