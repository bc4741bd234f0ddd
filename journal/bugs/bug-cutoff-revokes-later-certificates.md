# A revocation under a clock that was ahead revoked later certificates

**Found by** an independent tester (a model).

**How it showed.** `certificates revoke` ran with the clock over a day ahead. A certificate that was renewed under the
corrected clock worked until the revocation's cutoff passed, and was then refused. With the clock less than a day
ahead, the cutoff has already passed at the renewal.

**Cause.** A revocation covers every certificate of its holder whose validity starts before a cutoff. So the order of
a revocation and a renewal was decided by two clock readings.

**Fix.** A new certificate names, in its subject's `dnQualifier`, each existing cutoff that would cover it, and is exempt
from exactly those. Each list is now checked separately, because in their merge the highest cutoff hid those of later
revocations.

**Test.** `test_cutoff_of_a_clock_that_was_ahead_spares_later_certificates` in `tests/runtime/test_transport.py`.

**Limits.** The renewal must run in a directory that has the list: where the revocation ran, or beside a replica that
received it.

**A regression.** A further revocation kept only the higher cutoff, so it exited 0 and missed an exempt certificate
that another machine had issued. A list now keeps the lower cutoff too, under the key `HOLDER CUTOFF`. See
`tests/cluster/test_revocation_cutoffs.py`.

**Rejected.** Ignoring a stored list with a future cutoff loses revocations under a clock that is behind. Deleting the
list fails once a replica has passed it on. Starting the certificate's validity at the cutoff makes it unusable until then.
