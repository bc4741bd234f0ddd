# Seeds that failed with epochs

Unless stated, the seeds are those of commit 10491d3c. Replay one with `python -m tests.simulation --first SEED --count 1`.
[Another note](bug-drop-ends-lost-publication.md) has the lost releases.

## A commit that only a restored site reports cost no quota

Seeds 3012421, 3066469 and 3072383, and 3201529 at commit 3ad0b131. A site's restore recorded no signed decision, so after the
coordinator's rollback the repair charged the budget with no payer.

The history now signs the payer of each draw, with its site, id and cost. The site stores that `SignedPayer` when a restore
charges the draw, and the repair prefers it. The catalogue records its payers where the origin does not imply them.

| Option, not built | Why not |
|---|---|
| The commit's `Decision` in the history | It counts only once the release id is verified, and two of the three seeds had lost that network snapshot. Charges without a release have no such id. |
| One signature per release, the first plan | A restore and a repair both take subsets of a release's draws, and a repair reads charges without a release last. The payer of a shared draw would depend on that order. |

## A site's restore overlaps the epoch

10,000 swarm seeds passed after that fix, but 6 of 1,200 of `--preset coordinator_and_site_pooled_drops` failed, as they did
before it. The swarm alone is too weak a test of two rollbacks. These seeds are those of commit da4d248b.

| Seeds | Cause | Fix |
|---|---|---|
| 4100117, 4101065 | A site on old disks took a delayed acknowledgement from before both rollbacks as the end of its check, and asked for no account. It could spend lost charges again. | An acknowledgement names the site leader that it answers. Only that leader ends its check. |
| 4100085, 4100848 | A restore read its attempts in doubt before the epoch, and resumed after it. A later floor charged them, after the site's repair, so the coordinator lacked the charge. | `Resume` has the history's rollback id. If that has changed, it settles them as the epoch does. |
| 4100295 | A site committed an attempt in doubt at the epoch, without the decision that would prove it. The request was aborted, and cost that site. | The history includes an open attempt's signed decision, so the release finishes. |
| 4100876 | A repair read a site, which was then rolled back and restored. The repair logged those charges afterwards, and the site lacked them. | A restoring site gets no history until a run that has read it ends. |

Of 3,000 seeds after those fixes (commit 0bbc33f8), two failed:

| Seed | Cause | Fix |
|---|---|---|
| 4100879 | A site had forgotten a commit, and its restore logged the release again. The repair used that record, which needs a new vote, so a document stayed lost. | The repair prefers the commit. |
| 4102684 | The coordinator was rolled back between a restore's reads of the open attempts and of the catalogue. An open attempt's analyst paid for a draw that the lost catalogue had charged to another. | An open attempt signs its charged draws as free. Both sides have lost the first payer at that site. |

Of 500 more, seed 4200348 failed: a delayed acknowledgement also ended the check after a quorum override. It needs the nonce too now.

## A drop and two rollbacks

Of 5,000 further seeds of that preset, two failed. `tests/coordinator/recovery/test_dropped_doubts.py` has both.

| Seed | Cause | Fix |
|---|---|---|
| 5000950 | An epoch charged only those attempts in doubt that had a release record. A superseded attempt has none, so a floor charged it after the site's repair. | An epoch charges every attempt in doubt that the coordinator no longer has open. A stopped site stores the epoch's open attempts for its `Resume`. |
| 5001057 | A site's disks lacked only its commit, and the coordinator's only the `Publish`, so neither rollback was detected. The site was dropped, and refunded a published draw. | An abort names the decided attempts that were open at a cold start. A site whose vote predates its own cold start puts such an attempt in doubt. |

| Option, not built | Why not |
|---|---|
| Refuse a `Resume` that was read before the epoch | It is simpler, but discards the only record of what the site may have committed. |
| Charge every attempt in doubt at an epoch | The coordinator may still have it open, and would log the site's later answer as a refund. |
| Let the rebooted site commit the attempt | A repair could then publish a dropped site's values that it had never sent. |

The second fix costs a charge after a true power failure, which [no design avoids](../rollback-limits.md). No preset combined
drops with frequent reboots, so `reboots_with_drops` and `reboots_with_drops_and_rollback` now do.

Seed 6300568 of the latter failed at commit f900106a. A site had charged an attempt in doubt, and forgotten it. A rollback reopened the
attempt, so the repair left the charge to it, and the site answered its abort with a refund. The repair now copies that charge.

## Errors of the checker, fixed

| Seeds | Error | New check |
|---|---|---|
| 3014227, 3039672, 3044607, 3047639 | It expected a repair only after a coordinator's rollback. A site's restore starts one too. | A release without a requester must come from a repair, and its attempt had conflicting calls or was open at a cold start. |
| 3012390 | After two rollbacks it knew only the first backup's snapshots. | It uses each restored backup. |
| 3010426 | When a draw's first payer ended uncharged, it expected the next decided attempt to pay. The first to be published does. | That attempt may pay, if it was decided while the first was open. |
| 3013566 | The budget probe began before the cold start's check had ended. | It waits for that check. |
| 3017598 | A slow host's true report of drift was logged after the source was restored, and refused a request at no cost. | A report that is logged during the request counts, if the source had changed since the last yes vote. |
| 3300703 at 3f60734f | A site's lost time had disallowed pooled output, and the coordinator had logged that. The site was then rolled back, and the checker looked for the cause only in its remaining entries. | It keeps that cause across the rollback. |
| 6500195 of `coordinator_and_site` at fe40c639 | The only site and the coordinator both returned to a time before ben's attempt was decided. The new log decided cho's attempt on the same draw first, and ben's again later. The model kept the lost order, and expected ben to pay. | A second decision by votes puts the attempt after those that the new log has decided, unless a site still has its commit. Exactly one analyst pays either way (`test_quota_model.py`). |
| 7000397 of `coordinator_and_site_drops` at 01045cbe | A site was rolled back between logging its steward's account and the steward's receipt of the answer. The model counted the lost account, so it reported the site's second request for one. | It counts the accounts in the site's current log. That is stricter: it also counts those that a backup has kept. |
| 7201134 of `outages_with_rollback` at d873739c | The operator abandoned a pooled release, its site returned, and the request was sent and charged again, as documented. After a rollback the repair published both. The model took the two documents for a repeat that should have been free. | Two such documents need an abandonment of the first before the second attempt started. |
| 7401882 of `coordinator_twice` at 89a06320 | A cheating coordinator made each of two sites commit another attempt of one release, and a repair assembled it. Both sites were charged. The model demanded one attempt with every yes vote. | An attempt with conflicting calls also counts. Every site must still have been sent a commit of that release. |
| 7407227 of `coordinator_and_site_drops` at 89a06320 | A cheating coordinator's commit, which names no payer, had charged a draw. Ben's later attempt committed it again, and a rollback lost both. The repair took ben from the only signed decision, but the model knew no payer after a draw's charge. | If a rollback loses the charge of a draw whose first attempt had conflicting calls, a later decided and committed attempt may pay. |
| 7500533 of `two_sites_drops` at ec04c3bf | A steward's repair waited [its intended 30 s](bug-concurrent-repairs-time-out.md) for a dead member of the second dataset, whose connection had not closed. The simulator allows 30 s for all work. Shortening the product's wait was wrong, and was reverted. | While a dataset has an offline member, a requested repair may stay open, as that dataset's requests may. It must finish once the site is back. |
| 10004438 of `two_sites` at 95fc6fa8 | A cheating coordinator made both sites commit an attempt that its log never decided. One site was rolled back, restored and dropped, and was refunded. The model demanded its charge, although a concealed commit is a [proven limit](../rollback-limits.md). | The charge is not demanded if the site's rollback lost a conflicting commit before any logged decision, and it has not committed again. Either model detects an injected refund of decided attempts in the same 3 of 150 seeds. |
| 10031049 of `outages_with_rollback` at 95fc6fa8 | A dropped site refunded ana's decided attempt, returned, and committed ben's on the same draw. The repair rightly kept ben as the payer. The rollback had also reopened ana's attempt, and once its successor was published, the model expected her to pay. | That publication does not exclude a later payer, if the site had refunded the attempt and committed the later one before the rollback. Either model detects three planted payer bugs in 7, 20 and 22 of 50 seeds. |

The first change for 6500195 put the attempt last, and seed 7102517 of `coordinator_and_site` showed that to be wrong. A backup
had the decision's entry, which was not yet applied, and a site's restore had kept a later decision.

The change for 6500195 detects as many planted bugs as before. Of seeds 0 to 99 of `coordinator_and_site_pooled_drops`, 9 detect
`later_decision_pays` and 56 detect `repair_charges_another_analyst`, with either model.

`tests/simulation/test_repair_checks.py` injects a bug against each of the checks of 7401882, 7407227 and 7500533: a document of a
conflicting commit at only some sites, a wrong payer of such a commit, and a requested repair that never finishes. Each is detected.

## A waiting request keeps a replaced snapshot

Seed 10037767 of `coordinator_and_site_drops` at 95fc6fa8. A site and the coordinator returned to old disks together, and no other site
had a later log position, so no epoch started. The site's disks had its publication of s1, and both had lost the confirmation. A request
was admitted on s0 during the cold start, and was drawn on s0 after the site had reported. Its document names s0, and its charges are right.

Every party had the state of a power failure during an unconfirmed publication, in which that answer is correct. The product is unchanged.
Unlike the [proven limits](../rollback-limits.md), this is a choice: the coordinator could refuse each request of a cold start whose site
then reports another snapshot, at the price of refusals after a plain reboot. That was not built.

Commit 477daa0e made the model accept this case. That excused an avoidable violation, so it was reverted, and `test_repair_checks.py`
expected the seed to fail. The [gate](../gate.md) now admits no request before the site's report, which
`test_request_uses_the_current_snapshot_although_no_site_reveals_a_rollback` shows. The seed passes too, but that is no evidence: an independent
tester (a model) found that it also passes with the gate's checks disabled, so it no longer reaches this case.

## The run of 60,000 seeds at ab58379a

Five seeds showed a lost release, a wrong answer or a wrong charge. Each passes at that commit with only these fixes applied, and its
trace is unchanged up to the step named as the cause.

| Seed | Cause |
|---|---|
| 61021815 | [A repair gave up after three failed assemblies](bug-repair-stops-after-failed-assemblies.md). |
| 61019644 | [A repair charged the quota for an abandoned release](bug-repair-charges-abandoned-release.md). |
| 61023287 | [The commit of an undecided attempt paid for another analyst's draw](bug-undecided-commit-takes-payer.md). |
| 61055047 | [An analyst read a final refusal, and the key stayed bound](bug-final-refusal-leaves-key-bound.md). |
| 61037587 | The checker. A rollback lost a drop, and the repair recovered the successor of a pending request. A repeat that pinned the old snapshot got that successor, as documented, but the checker looked for the drop in the current log. |

The old check accepted any document that kept the remaining sites' snapshots, after any drop. The new one needs a decided attempt on the
pinned snapshot with the same definitions, which the document's attempt supersedes or whose roster has lost a site. The document must have
a strict subset of its snapshots. `test_pinned_checks.py` has the cases.
With a planted bug that ignores every pin, the new check fails 26 of seeds 0 to 39 of `drops`, and the old one none.

Seed 63200109 of `reboots_with_drops_and_rollback` at cbf5e2d6 was another error of the checker. The coordinator rebooted while its
override was still set, which overrides the quorum again. A site rebooted during each override, and asked for two accounts, as documented.
The checker allowed one per rollback of the disks. It now also counts each restart that the simulator injects while a node's override is set.
A first version counted the overrides in the product's log, which would have excused a spurious one.

So was seed 62016204 of `outages_with_restore` at 648d88a1. A site was dropped from ben's decided attempt, refunded it and returned. Cho's
attempt was the next to be decided, and rightly paid. No entry closes a superseded attempt, so the model took ben's as open at cho's decision,
and expected the first publisher to pay. It now ignores an attempt from which that site was dropped, and still expects exactly one payer.

## The run of 40,000 seeds at 648d88a1

Six seeds failed, two of which are above. Each of the others passes at that commit with only the named change.

| Seed | Cause | Change |
|---|---|---|
| 62029500 of `repairs_with_drops` | [A repair charged the quota for an abandoned release](bug-repair-charges-abandoned-release.md), whose document it had assembled. | 7f0012be and 876132f9. The first alone is not enough. |
| 62038151 of `coordinator_twice_drops` | [An analyst read another's final refusal, and her key stayed bound](bug-final-refusal-leaves-key-bound.md). | eed83770, with simulated analysts that read their own refusal. Neither alone is enough. |
| 62037501 of `outages_with_restore` | The checker. The log ignored a `Publish` of ben's decided attempt that followed its drop, and the successor rightly paid. The model took that entry as the attempt's end, and expected cho to pay. | The attempt stays open in the model (`test_entry_that_follows_a_drop_does_not_end_the_first_decision`). |
| 62028212 of `coordinator_twice` | The checker. A cheating coordinator's commit of ben's attempt, with no decision, was the site's first of a draw. A rollback lost every decision, and the repair charged ben. The model expected an attempt that was decided earlier to pay. | The model expects exactly ben (`test_repair_charges_the_analyst_of_an_unsigned_first_commit`). |

For 62028212 we first planned to make the repair prefer a later signed commit. That would pass the seed, but charge the wrong analyst whenever
the unsigned attempt was published first: a later decision names its own analyst for a draw that is already charged.
`test_unsigned_commits.py` runs both histories, and shows equal audit trails with different payers. So it is a [limit](../rollback-limits.md#information-that-no-party-holds).

The new rule names one payer, where the old one allowed several or none. It applies only to a recovered per-site release whose first commit was
unsigned at every site, with no decision in the current log and no rollback of those sites. With `conflict_rate` raised to 0.9, it applied in
178 of 883 seeds of four rollback presets, and held in each.

One of those 883 seeds failed another check, and is **open**: 64140208 of `coordinator_and_site` at 5cbfb754, with that
rate. A cheating coordinator made a site abort two decided attempts, and the site forgot them. The coordinator's rollback reopened them, and the site's
restore put them in doubt. An abort then kept their charges, but `resolve_doubt` marks only a remembered attempt as charged, so the reply listed them as refunded. So the site had charged 0.03, the
coordinator showed 0.02, and the site refused a request with `budget_exceeded`.
`test_restored_charge_of_a_forgotten_attempt_is_reported_to_the_coordinator` shows it without a schedule, as a strict xfail. There, `network repair`
copies the charge. The other sites must still remember their commits, or the abort refunds the doubt. No fix was attempted.

## Four seeds of 0.7.0

These are swarm seeds of 3f60734f, each with a rollback of the coordinator and of a site.

| Seed | Cause | Test of the fix |
|---|---|---|
| 51000603 | That of 4100876: a repair read the site before its rollback, and logged the charges after its restore. | `test_restore_waits_for_a_repair_that_has_read_the_sites_lost_commits` |
| 51001927 | That of 10077836: `confirm-sites` ended the check of a site on old disks, and the later epoch asked it for no account. | `test_operator_confirmation_hides_no_rollback_from_a_rebooted_site` |
| 51003322 | That of 4100085 and 3012421: a restore resumed after the epoch with attempts in doubt, which a later repair copied without a payer. | `test_free_draw_of_an_attempt_in_doubt_stays_free_without_the_catalogue`, which also checks the quota of the new draw |
| 51004422 | [A drop and an extension of the schema waited for each other](bug-drop-waits-for-lost-schema.md). | In that note |

## The model expected a schema version to fall

Seed 5 of `datasets` at 0192d4a0. A site published under version 2, lost that in a rollback, and published under version 1. Since 4ba57862
the network keeps version 2, as intended, but the model allowed that only after a roster change. It now allows it after a site's
rollback too, and in both cases only if some site has published under version 2. An independent tester (a model) found the first correction too loose.
