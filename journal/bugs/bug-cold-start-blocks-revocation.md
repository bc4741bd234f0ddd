# One absent site blocked revocations after a power failure

**Found by** an independent tester (a model), on running clusters.

**How it showed.** `analyst revoke` got 503, while that token could still spend on datasets without the absent site.

**Cause.** A cold start refused every administrator's change until all sites had reported.

**Fix.** A revocation waits at most 3 s, like a read.

**Test.** `test_rebooted_coordinator_allows_only_reads_until_its_sites_report` in `tests/recovery/test_cold_start.py`.

**Cost.** On old disks, a revoked administrator can revoke tokens while every site that knows better is absent. A token can be
issued again; spent budget cannot be recovered.
