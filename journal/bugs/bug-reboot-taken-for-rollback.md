# A rebooted coordinator took its own number for a lost one

**Found by** the simulator, in 3 of about 600 seeds with a site's rollback.

**How it showed.** Sites refused new releases until their stewards had accounted for lost time, although the
coordinator had lost nothing.

**Cause.** A restored site learns the coordinator's last number, and reports it as its own highest. After a reboot,
that is the base of a new incarnation, which is no attempt. The check for lost entries knew only attempts.

**Fix.** The cold start records those bases.

**Test.** `tests/coordinator/test_cold_start_numbers.py`.
