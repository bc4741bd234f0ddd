# The last failing seeds before 0.8.0

**Found by** the simulator. The first three are of 48,000 seeds on d74a7552, and are expected failures of
`test_seed_of_an_open_bug_keeps_every_promise`. No fix was tried, and none was reproduced on real processes. Each passes on 435d5486, whose schedules differ.

| Seed | What the trace shows |
|---|---|
| 83004843, `two_sites_pooled_drops` | All three sites commit a pooled attempt. One is rolled back and dropped, and the operator abandons the release. After its restore, that site answers the abort with `keeps_charge` as not charged, since it has no record of the attempt. So its budget lacks values that had left. |
| 83039590 and 83000125, `outages_with_rollback` | The gate takes a transitional roster for the lost change. It has the outgoing roster's version, and the gate selects among equal versions by id. Preferring the larger roster could open the gate despite a lost drop. |
| 83035912, `swarm` | After a drop leaves one site, a repair charges three of its commits to an analyst whom their signed decisions do not name. The seed's sites forge records, so this is by inference the [limit](../../docs/guarantees.md#cheating) on unsigned records of a roster's only site. |
| 82000323, `coordinator_and_site_drops` | The model rejected a restored site's charge for a successor, although the site had reported its doubt for the predecessor. An independent tester (a model) confirmed that from the trace and corrected the check. That tester also narrowed the payer rule of seed 81007312 to the later commit's analyst. Seed 27 of the suite's rollback test then failed, so that was undone: the rule accepts either analyst, as it did before for an earlier commit. Which one should pay in seed 27 was not traced. |
| 47002000, 81002880 and 83000182 | A replica logs "not following" after a quorum override: the [known halt](bug-override-then-reboot-halts-group.md). |
