# An abort after a rollback made a published release unrecoverable

**Found by** the simulator: default seed 1030938 at b080998, "P2: a lost release is refused after the repair".
No released version had it.

**Cause.** A repair skips an attempt that a site has recorded as unpublished. An abort prevents that record for attempts
from before a rollback, but only if the coordinator knew of the rollback.

1. After an override, the new leader sent calls before it had applied the entry that records the override.
2. Old disks that lack no attempt number go undetected. This case was found by reading.

**Fix.** No call leaves until an override is recorded. Every attempt from before a cold start stays uncertain.

**Test.** `tests/coordinator/test_uncertain_aborts.py`. It was not shown on real processes.

**Cost.** A repair can publish a superseded attempt that was open at a reboot, if every site has committed it.
