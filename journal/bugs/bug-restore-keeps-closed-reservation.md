# A restored site refused a request that fitted its budget

**Found by** the simulator: default seed 1016629 at 7c24876, `budget_exceeded` without a cause (P4).

**Cause.** The site's backup held the reservation of an attempt that was refused before the rollback. The restore closed
that attempt, but only a floor above its number refunded it. An older attempt was still open, so the floor stayed below.

**Fix.** The restore aborts each closed attempt that holds a reservation. It keeps those in doubt, and those that
the coordinator lists as superseded, because a successor inherits their votes.

**Test.** `tests/site/test_closed_reservations.py`. It was not shown on real processes.

**Cost.** One audit event per such attempt.

**What failed.** Guessing a superseded attempt from the draws in doubt. A successor that was not in doubt lost the vote.
