# Two lost roster changes that the gate does not notice

**Found by** an independent tester (a model), on real processes, in the last review before the release. Both are open, and no fix was tried.

| Trigger | Effect | Cause | What a fix needs |
|---|---|---|---|
| The backup has a proposed roster, which the operator later replaced with another change. | The old proposal becomes active. New releases used a dropped site, and two pooled repeats raised a charge from 83 to 115. | The sites pin the proposal again by their standing approvals. Its activation counts as the operator's repeat, and the lost roster has the same version. | Holding a proposal from before the epoch until the operator repeats it. That also stops a proposal which the lost entries had activated, which today needs no step. |
| The rollback loses a drop and a return under standing approvals. | A pooled statistic that a recovered release has was charged again in another release: 350 for 250. | The sites pin the backup's roster again, and a pooled draw depends on the roster's id. | Activating the returning roster again without the operator. The [renewal](bug-drop-reverts-schema.md#why-the-renewal-was-removed) did that, and opened the gate wrongly. |

**Tests.** The expected failures `test_proposal_in_the_backup_does_not_hide_a_lost_drop` and `test_pooled_draw_of_a_lost_returning_roster_is_shared`.
