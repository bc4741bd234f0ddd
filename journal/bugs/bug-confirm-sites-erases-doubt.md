# `network confirm-sites` lets a rolled-back site spend its budget twice

Found by the simulator, and shown on real processes by an independent tester (a model). A site and the coordinator returned to old disks, and the
operator confirmed them. When the absent site revealed the rollback, the first one asked for no account, and answered epsilon 4 of 2.

**Cause.** The command ended the coordinator's check, so its acknowledgements became final, and the rebooted site ended its own.

**Fix.** The command opens the gate, but the coordinator keeps the `skipped_sites`. No acknowledgement is final until each has reported or is removed.

**Cost.** While a skipped site stays absent, any later rollback of the coordinator makes each rebooted site ask for `site account`.

**Test.** `test_operator_confirmation_hides_no_rollback_from_a_rebooted_site`
