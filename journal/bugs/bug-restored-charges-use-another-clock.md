# Restored charges had the coordinator's date, or none

**Found by** an independent tester (a model). With the coordinator's clock 40 days behind, a restored site spent
0.18 under a cap of 0.1. A release that the coordinator had recovered was restored as today's, with no analyst.

**Cause.** The date came from the coordinator's clock alone, and a recovery recorded no origin.

**Fix.** Votes and recovered commits carry each site's time. The coordinator keeps it for a site whose date is
later than the common one. Recovered releases keep analyst and purpose, and reported charges their date.
The time of the site's backup as a lower bound would not help with an old backup.

**Test.** `test_restored_charge_has_the_date_of_the_sites_own_clock` in `tests/coordinator/test_successive_restores.py`.

**Cost.** One integer per reply to a prepare. Under a coordinator's clock ahead, restored charges count for longer.
