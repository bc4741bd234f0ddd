# Six of eight failures in 48,000 seeds were model errors or a known halt

**Found by** the simulator, at 435d5486. The other two were product bugs: [a total](bug-restore-raises-total-for-good.md) and
[a payer](bug-merged-successor-loses-payer.md). All eight still failed at 19f0194c.

## Model errors

| Seed | Trace | Change |
|---|---|---|
| 80035791, `swarm` | A site returned to a disk from before it joined, and the coordinator lost its release too. The site has no dataset to spend from, and asks for an account when it joins again. | The check accepts `has_lost_time` in place of the account, only without the dataset. |
| 80034616, `two_sites_drops` | A cheating coordinator made a site commit and abort one attempt, and the other sites committed the next attempt of that release. So a repair found a commit at every site. The model allowed this only if the conflict was in the attempt that it had selected. | It also allows a conflict in an attempt that holds a site's only commit. |
| 80002047, `coordinator_and_site_drops` | A site and the coordinator both lost a draw's first commit. The site then kept the charge of a second attempt, whose commit the other sites proved. The model had omitted that attempt, since the draw was charged at its decision. | A proved commit is a decision. Its analyst can pay only if both sides lost the earlier charge. |

`test_release_checks.py` and `test_quota_model.py` remove each condition in turn. With `has_lost_time` cleared in the product, seed 80035791 fails again.

## The known halt

Seeds 80019802 (`swarm`), 80040294 and 80042251 (`coordinator_and_site`) are the halt after a quorum override. In each, the new leader
lost power before a bypassed replica had rejoined, and that replica logged "not following". Each passes if the bypassed disks are emptied
after 5 s, as the runbook says. `test_replica_that_missed_an_override_rejoins_after_a_reboot` is its expected failure.

## Two checks that were too loose

- The analyst of an unsigned first commit can now pay only if the rollback lost every decision on the draw.
- A release can keep schema version 2 only if a site that published it is absent or was rolled back. It must keep it once an attempt has
  used it, unless a pin, a key or a rollback can select an earlier network snapshot. A planted bug that keeps no version is now detected
  within 150 seeds of `schemas` with a drop.

## The review of these changes

An independent tester (a model) planted faults against each changed check, and narrowed three.

| Check | Planted fault | Detected before; after |
|---|---|---|
| The operator withdraws a lost roster change. | The active roster is marked as lost. | 0; 20 of 24 seeds |
| A denial ends a recovered cancellation. | `record_denied_commits` does nothing. | 0; 5 of 6 seeds |
| The payer of an unsigned first commit | None. It had also accepted the first decided analyst, which no seed needed. | |

The model does not detect a denial that undoes a later cancellation; `test_lost_cancellations.py` does. Seed 9431071 of `cancellations`, with a forced
upgrade, charges the analyst of a cheating coordinator's commit under the rules of 0.7.0, for which the model has no case.
