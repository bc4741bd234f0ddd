# A recovered release cost no quota after old disks, or cost the wrong analyst's

**Found by** the simulator, once its model expected each deferred quota charge, and by default seed 1013879 at 7c24876.

**Cause.** A rolled-back coordinator can end an attempt that its lost entries had published. It then records the sites'
charges, and defers the quota until the release is recovered.

1. It deferred only after a restore or an override. After old copies of its disks, the analyst could spend that quota again.
2. If the request was admitted again and published, the deferred charge remained. The recovery of another analyst's
   free repeat then paid it.

**Fix.** Every charge that costs no quota defers it, since a rollback can go undetected. A release that is
published again after a rollback pays its own deferred charge.

**Test.** `test_recovered_release_costs_quota_once_although_its_attempt_has_ended` and
`test_recovered_repeat_of_a_republished_release_stays_free`. It was not shown on real processes.

**Cost.** One record per draw that is charged without a release. If a later release uses that draw, and is itself lost and
recovered, its analyst pays for the draw, although it was free at first.

**What failed.** Deferring only after a detected rollback, which the simulator refuted within 48 seeds. Charging every
readmitted request its deferred quota, which overspent a quota with no rollback of the coordinator.

A readmission now charges the quota itself: see `bug-readmitted-request-skips-quota.md`.
