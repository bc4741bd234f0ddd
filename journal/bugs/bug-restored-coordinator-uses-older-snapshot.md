# A restored coordinator used an older snapshot

**Found by** the simulator, with seed 900090 of `coordinator_restores`.

**How it showed.** An unpinned release used s6, from a delayed status, after the site had rotated to s12. Without any status it
used the backup's s3, which the checker accepted.

**Cause.** The coordinator admitted requests before it had each site's current view. Old disks that had lost a publication, but no
attempt, were not even noticed.

**Fix.** Each new rollback id marks every site's view as outdated. That ends with a status which carries the id, from a site that
has passed its own rollback check, once its latest event is logged. Until then no request with that site opens, and the dataset
has no `snapshot` to pin. A site also logs which event the coordinator has acknowledged, before it tells the steward. After a cold start, a
number above the coordinator's proves a rollback, so the provisional requests make no draw. No event is logged before that check.

The simulator's check then became stricter, and failed in 3 of 1,000 seeds. In two, a replica that had not applied the cold start submitted a
request that was not provisional, so `apply` now decides that. The third made no new draw, which the check accepts like a repeat.

**Rejected.** The first version also refused unpinned repeats, but [a repeat needs no site](../rollback-limits.md). Taking any unlogged event as a
sign of a rollback: a rotation during a power failure would then make rebooted sites ask for an account.

**Tests.** `tests/coordinator/test_outdated_views.py`, and `test_new_release_waits_for_a_lost_publication` in
`tests/recovery/test_cold_start.py` on running clusters. Another test there expected 202 after `confirm-sites` on disks that had proved
to be old. That was this bug, so it now expects 503.

**Cost.** After a rollback, a new release with an absent site waits up to 5 s and gets 503 instead of 202. Each steward action takes one more site entry.
