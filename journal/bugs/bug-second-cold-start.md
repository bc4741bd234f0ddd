# Old disks went unnoticed during an earlier cold start, or were noticed repeatedly

**Found by** an independent tester (a model), on running clusters.

**How it showed.** While a cold start waited for a site of another dataset, the coordinator and one site returned to
old disks. That site released rho 17 of 10, although another site was intact. And after old disks were noticed, each site
that reported late made the others ask for `site account` again.

**Cause.** Only numbers below the cold start's first attempt counted as lost, and each report of one changed the rollback id.

**Fix.** A cold start keeps the range that each new incarnation skips, and changes the rollback id at most once.

**Test.** `tests/coordinator/test_cold_start_numbers.py`.

**Cost.** Two integers per election, until the last site has reported.
