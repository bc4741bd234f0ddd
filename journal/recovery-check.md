# An independent check of epochs, repairs and drops

The tester is a model that wrote none of this code. Its recorder drives real processes through the CLI and HTTP, and its
checker imports nothing from the package. Both are outside the repository.

## Promises

| Source | Promise |
|---|---|
| P1, P6 | A document has every site of a roster that was active. No other response has a value. |
| P2, P3 | A saved release keeps its bytes, a draw its values, and an idempotency key its release. |
| P4 | Each ledger has exactly the documents' draws. No budget or quota is overspent. Every refusal has a cause and no cost. |
| P5 | Drift, an outage or a policy admits no new release. |
| P7 | Every request ends, and no reservation or reported problem remains. |
| P8 | Values match the named snapshots. Ledgers, audit trails and coordinator replicas agree. |
| API | The estimate of a saved release is free. Reported charges do not decrease. |
| Drops | `roster_changed` is free. Only a dropped site or an abandoned release keeps a charge without a document. The latter costs at most what the operator saw, and no quota. |
| Epochs | Published releases, budgets and quotas survive. Only later keys, uncommitted requests and roster changes are lost. |

Each of the 16 checks also rejects a doctored record.

## Recorded runs

Each run had 4 sites and a coordinator, of 3 replicas each, for 75 to 180 s at 25 to 50 arrivals a second, with bursts.
Kills, pauses, partitions, replaced disks and steward actions ran throughout. The coordinator's rollbacks cycled through
a restore, old disks and an override. Every second one lost a drop, whose repetition counts as another drop below.
Violations are those of the final checker.

| Commit | Seed | Requests | Documents (pooled) | Drops | Abandoned | Site rollbacks | Coordinator rollbacks | Violations |
|---|---|---|---|---|---|---|---|---|
| 14db1b0a | 1 | 3,705 | 2,330 (189) | 5 | 0 | 1 | 3 | 0 |
| e292680b | 2 | 11,551 | 7,796 (768) | 4 | 4 | 1 | 3 | 0 |
| 0437cca2 | 3 | 12,827 | 8,432 (764) | 7 | 32 | 2 | 3 | 4 |
| 6de2166e | 4 | 7,154 | 4,821 (518) | 6 | 0 | 3 | 5 | 2 |
| 6de2166e | 3 | 8,205 | 4,954 (598) | 7 | 2 | 1 | 4 | 0 |
| 9de999e6 | 5 | 4,017 | 2,901 (285) | 3 | 0 | 1 | 2 | 0 |
| 4c7a9f4c | 4 | 6,611 | 4,353 (478) | 6 | 14 | 1 | 4 | 0 |

All six violations come from three estimates. While a dataset was closed, the endpoint read the unrepaired ledger, and gave
a saved release `saved: false` and a cost. Only the last run's commit has the fix, a 503. A directed reproduction
fails on 9de999e6 and passes there.

Another run, on 1913a503, ended unchecked on an error of the recorder, which ran `site account` twice at once.

### Reports that changed the checker

| Report | Cause | The checker now accepts it |
|---|---|---|
| Reported charges decrease | The ledger is not yet repaired. This was undocumented, and is now a stated limit. | Between the rollback and the end of the repair |
| A key gets another release, or a pending id gets 404 | The rollback lost it. | If it was first used in the lost time |
| `site_policy`, or a document of the old roster | The rollback lost a drop. The runbook lacked this effect. | Until the operator repeats the drop |
| Pooled output is refused | A site rebooted during the coordinator's rollback. | Until its steward has accounted and set t again |
| A dropped site has 35 charges too few, then 6 too many | The checker identified draws by their audit text, which omits restrictions and category cells. | Never; it now uses the successor's definitions. |

The checker of 0.6.0 had two errors. It now expects a dropped site's last commits draw by draw, and compares an
estimate's id with the release that has the same t.

## Upgrades from 0.6.0

Ten scenarios compared documents, draws, budgets and a quota, each with decided and undecided releases of both outputs:
pending releases; a proposed, approved or active drop; three stages of a coordinator's rollback; a site's rollback; and
a 0.6.0 backup of the coordinator or of a site, restored by the new version. All pass on 9de999e6.

On cca248a3, an abandoned pooled release cost its analyst's quota. Commit a6e99811 had fixed that by the time it was traced.

## Reproductions of earlier bugs

Of 103 scripts on 14db1b0a, 89 passed, and none showed a regression. Six need version 0.3.0 or Python 3.13, and were not
run. One shows a known delay: large definitions held a light release for 5.5 s on a busy machine. Seven rely on behaviour
that changed on purpose:

| Case | Now | Test |
|---|---|---|
| A margin pending at a drop | `roster_changed`, unless decided | `test_attempt_that_keeps_its_votes_answers_the_repeat_of_its_margin` |
| A filter of an older schema pending at a drop | The same | `test_undecided_request_is_refused_at_no_cost_and_releases_its_key` |
| Two requests merged by a drop | The same | `test_drop_merges_the_requesters_of_two_decided_requests` |
| A redirected repeat under overload | The same | `test_repeat_by_idempotency_key_is_answered_at_the_pending_limit` (added) |
| A pooled release charged twice | Not decided while a site is down | `test_pooled_attempt_is_not_decided_while_a_site_that_voted_yes_is_down` |
| Lost schema extensions repeated out of order | Refused, since the repair has copied them | `test_lost_versions_are_recovered_in_order` |
| One analyst fills the pending bytes | Passes once its codes are declared | `test_analysts_who_come_first_leave_a_share_of_the_queue` |

## Not covered

- No rollback left a charge without a document, so that check saw no case.
- A site and the coordinator never lost the same interval ([added later](fault-tests.md#two-rollbacks-at-once)). No rollback lost a schema, a dataset or a new site.
- P9 and cheating parties.
