# After a detected rollback, a drop was refused with advice for current disks

**Found by** an independent tester (a model), on real processes.

**Symptom.** The coordinator rebooted on old disks while a site was down, and the others revealed the rollback. The drop of that site was refused
with "if its disks are current, run `confirm-sites`", which left the operator no remedy.

**Cause.** One message served both states of the cold start.

**Fix.** After a detected rollback, the error and the runbook name `confirm-sites` as the remedy, and tell the operator to repeat revocations.

The tester proposed to permit the drop, as after a restore. But a restore suspends every token, and old disks suspend none. The absent site
can hold the only record of a revocation, so the check stays.

**Test.** `test_drop_after_a_detected_rollback_names_the_confirmation_and_its_risk`. **Cost.** None.
