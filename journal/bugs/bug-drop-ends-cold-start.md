# Dropping the only intact site ended a cold start

**Found by** an independent tester (a model), on running clusters.

**How it showed.** The coordinator and one site started on old disks, and the operator dropped the other site, which was down.
The first site released rho 16 of 10, and nobody was asked.

**Cause.** A cold start waits only for the members of a roster.

**Fix.** A drop or a removal of a site that has not reported fails, and names `network confirm-sites`. A drop that was
already proposed does not become active before that either; see `tests/coordinator/test_outdated_views.py`.

**Test.** `test_release_waits_for_an_absent_site_whose_drop_needs_confirmation` in `tests/recovery/test_cold_start.py`.

**Cost.** After a plain reboot of the coordinator, dropping a failed site takes one more command.
