# A site's restore ended its standing approval after a later manual approval

**Found by** an independent tester (a model), before the release.

**Symptom.** The backup and the coordinator both had `max_dropped_sites` 1, and the restore set it to 0, if the steward had approved a roster since the backup.

**Cause.** A setting with equal change ids takes the stricter policy's value. `merge_policies` makes that 0 when the approved rosters differ, although the change
ids of `approved_roster_id` showed which roster was the later one.

**Fix.** If those ids give an order, the stricter value is the lower of the two. Without an order, as after a rollback of both groups, the approval still ends.
The other pair of fields, `pooled_max_colluding` and its roster, is one setting and cannot disagree in this way.

**Test.** `test_restore_keeps_the_setting_after_a_later_manual_approval`, and the tester's script on real processes.

**Cost.** None.
