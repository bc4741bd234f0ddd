# Old disks go undetected if the lost time only finished their open attempts

**Found by** an independent tester (a model), on running clusters. It is open, and no fix was attempted.

**How it shows.** A release waits for a site when that site's disks and the coordinator's are copied. It is then published.
The copies boot, and the site refuses the attempt, because its source has changed. The id now gives 409, the site has lost
the charge, and no steward is asked to account for it. `reconcile --repair` finds no difference. If the site votes yes, nothing is lost.

**Cause.** A cold start compares attempt and event numbers, and the old log has them all. The only evidence is another
site's commit of an attempt whose votes the log lacks, and a site's status does not report that.

**Test.** `test_site_asks_if_it_refuses_an_attempt_that_the_lost_time_published` in `tests/recovery/test_cold_start.py`, an
expected failure.
