# Releases that a restore by 0.5.0 lost are never repaired

Found by an independent tester (a model). After the upgrade both ids got 404, and `network repair` named a roster change that had never happened.

**Cause.** The repair accepted unsigned commits only after a recorded rollback, and 0.5.0 recorded none.

**Fix.** A network from before 0.6.0 accepts them without one, if two sites or the roster's only site report them. A newer network still does not.

**Test.** `test_repair_recovers_what_a_restore_by_version_050_lost`
