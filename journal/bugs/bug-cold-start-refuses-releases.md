# After a power failure, a release with an absent site got 503

**Found by** an independent tester (a model), on running clusters. Version 0.5.0 gave a durable 202.

**Cause.** The absent site may know that the token was revoked, so a cold start admitted none of its releases.

**Fix.** The request is logged as *provisional*, and gets no attempt until its sites have reported or the operator has confirmed.
A requester is removed if its token is revoked or suspended meanwhile, or if the rollback id changes. Without one, the request makes no new draw.

**Tests.** `tests/coordinator/test_provisional_requests.py`, and
`test_release_waits_for_an_absent_site_whose_drop_needs_confirmation` in `tests/recovery/test_cold_start.py`.

**Rejected.** Before there is a roster, a site that never started still blocks administrators' changes until `network confirm-sites`.
Disks from before a site's first start look the same. On a running cluster, only this wait kept a replaced administrator's token from creating an analyst.

**What failed.** At first a rollback refused the request outright: see `bug-restore-releases-key.md`.
