# Lost roster changes that the gate did not notice

**Found by** an independent tester (a model), on real processes.

## A proposal in the backup

**Symptom.** The backup had a proposed roster, which the operator later replaced with another change. After the restore, the old proposal became
active. New releases used a dropped site, and two pooled repeats raised a charge from 83 to 115.

**Cause.** The sites pinned the proposal again by their standing approvals, and its activation counted as the operator's repeat.

**Fix.** An epoch marks a pending proposal. It is discarded once a member shows any other later roster, so the gate's usual test applies.

**Rejected.** Discarding every such proposal would add a step where the lost entries had only activated it. Holding it would make the operator's
`--drop` apply to the old proposal's sites.

**Cost.** A pending change must be repeated if an earlier, withdrawn one had an approval. Two rosters of one version have no order, so the 503
can name the replaced one; `network repair` lists both.

**Tests.** `test_proposal_in_the_backup_does_not_hide_a_lost_drop`, `test_only_proposal_in_the_backup_becomes_active`.

## A drop and a return, which stays open

The rollback loses a drop and a return under standing approvals. The sites pin the backup's roster again, and a pooled draw depends on the roster's id. So a
statistic that a recovered release has was charged again in another release: 350 for 250. A fix must activate the returning roster without the
operator. The [renewal](bug-drop-reverts-schema.md#why-the-renewal-was-removed) did that in some cases, and was removed.
`test_pooled_draw_of_a_lost_returning_roster_is_shared` is expected to fail.

## A closed gate in the backup

Another independent tester (a model) restored a backup that was made while the gate waited for a lost drop. The 503 named only that drop, and its
repeat opened the gate despite a later lost one. An epoch now forgets `lost_roster_id`, so its sweep searches again
(`test_gate_in_the_backup_does_not_hide_a_later_lost_drop`). That tester's other case, a pending addition in the backup before a lost drop, is
the first bug above.

## What discarding a proposal broke

A third independent tester (a model) found two regressions. The discard stays, since a release on a dropped site is worse than either.

| Trigger | Effect | State |
|---|---|---|
| The discarded drop had been active, and the site's return was approved. | The repeated drop got the return's version, so a pooled draw was charged again: 21 for 11. | Fixed by that tester's rule: a repeat takes a later roster that has exactly its members, and that they have all pinned. `test_repeated_drop_gets_its_roster_despite_a_pending_return` |
| An earlier, withdrawn change had one approval. | A pending key replacement was discarded, and no message said so. | Open: `test_restore_keeps_a_proposal_that_replaced_an_approved_one`. A fix must record which rosters were pinned before the proposal. |

Also open, and not attempted: a pinned repeat gets `snapshot_retired` instead of 503 while a dropped site's repair is pending
(`test_pinned_repeat_waits_for_the_repair_of_a_dropped_site`). And by reading, `network roster` prints a proposal's version as the active one plus 1,
which can be too low after a rollback.
