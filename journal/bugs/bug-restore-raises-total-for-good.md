# A site spent more than the total that its steward had set

**Found by** the simulator: seed 80038473 of `swarm`, at 435d5486.

**Symptom.** Values of cost 0.1 left a site whose steward had set the total to 0.

**Cause.** The steward lowered the total between the rollback and the restore. The restore reserved 0.4 for two decided attempts, and raised
the total to cover them, as an earlier signed total allowed. One attempt was refunded, and its 0.2 became free budget.

**Fix.** The restore adds that rise to `total_excess`, so each refund lowers the total again. `raise_exceeded_totals` did so already.

**Test.** `test_refund_lowers_a_total_that_the_restore_raised`. It was not reproduced on real processes.

**Cost.** None. It applies from `rules_version` 3, so entries of 0.7.0 replay as before.

**A lead, by reading.** A site's view has its total with the excess. A second rollback before the refund can restore that total.
