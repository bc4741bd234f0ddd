# The simulator's model, rewritten for final decisions

The model of 0.8.0 had grown with the product, to 42 exemptions at its last count. It gave a range for an analyst's quota, and accepted either of two
payers. So it could hide a bug in the rules that replaced supersession, settlement and doubts. The new one, `tests/simulation/model`, was written by a model that
wrote none of the product's code.

## How independent it is

The checks of charges, documents and outcomes were written from the five promises and the invariant, before the new code ran: draws that can be opened ⊆ the
site's charges ⊆ the coordinator's charges for it, and one document per release id. Their author then read the new entries to write the observers, and the
product's code to inject bugs and trace failures.

The checks that final decisions do not affect were ported, not derived again: sealed replies, a document's values, the intervals of a steward's settings, the
causes of a refusal, schema versions, lost time and the recovery of cancellations.

| | 0.8.0 | Now |
|---|---|---|
| The coordinator's accounts | Compared at the end | Exact after every entry, except while lost records are staged |
| A quota | A range, at the end | Exact after every entry: the first decision that needs a draw at a site names its payer |
| A site's charges | Inferred from replies | Read from each committed entry: never refunded, each with a decision, and saved before a vote |
| Values that a repair collects | Unobserved | Checked like a commit's reply, including partial openings |
| Documents | Lost ones are recovered | Every decision gets one, once its sites are connected |

The model follows the product in three places after a coordinator's rollback. It takes from the log which records were reported before the gate opened, whether their
network snapshot is known, and which sites report lost time. The product's author added the comparison of a record's epoch with
those, which the model's author then checked against the design. The model requires a cause for each, and computes the charges and payers itself.

## Exemptions

The model started with those that the design or the manual states, and gained one only for a traced seed. Each was then disabled for up to 400 seeds of the presets that should reach it.

| Exemption | First failing seed without it |
|---|---|
| `has_outdated_ledger`: a rolled-back site votes by its backup | 27th |
| `may_watch_other_source`, `may_lack_sources`: a lost publication | 375th, 3rd |
| `has_retired_lost_values` | 31st |
| `is_lost_by_both_sides`, `record_double_rollback`, `may_lost_time_refuse` | 24th, 3rd, 71st |
| `list_cheated_draws`, `is_withheld`: a cheating coordinator | 1st, 1st |
| `may_name_payer`: a record without a signature | 78th |
| `may_lack_network_snapshot` | 234th |
| `get_drift_start_ms`, `list_reverted_values` | None. They stay, since the manual states both cases, and [a seed of 0.8.0](model-exemptions.md) reached the first. |
| `is_network_snapshot_lost`, `may_lack_schema` | None before an unrelated failure at the 289th. They stay until sites store the registry. |
| Any refusal of an attempt from before a coordinator's rollback | None, so it was removed. |

`has_unrecorded_charges` and `is_accounted_by_steward` came later, and `may_be_lost` and `list_known_values` were not tested so.

## What it found

Each of these is fixed.

| Finding | How |
|---|---|
| A deposed leader aborts a decided attempt, with no rollback. A drop lets the floor pass an attempt that the dropped site has yet to commit. The others then answer the old leader's prepare with "closed", and it aborts without its log. | 3 of 6,000 seeds sent that abort, each too late to matter. A preset aimed at the case reached none, so `test_deposed_leader_does_not_abort_an_unpublished_release` constructs it. |
| A restore skips a decision: an undetected rollback had let the site's catalogue cursor pass it. | 1 of 5,500 seeds |
| A restore that spans a coordinator's rollback reads the open decisions of one history and the catalogue of another. | 2 of 12,000 seeds |
| After an abandoned document and a change of `max_colluding`, the advised repeat gets `idempotency_conflict`. | 1 of 6,000 seeds |
| Each copy of an acknowledgement with an outcome makes a log entry. | A ported test |

The model's own errors were more frequent. It took `Aborted` to mean that the site had not committed, checked a restored backup's last entries against the sites'
present state, expected documents only after the gate had opened, took a replayed `Resume` for the end of a later restore, and expected of a restore a decision that
was recovered while it ran.

About 29,000 seeds ran in all, on successive builds, and every failure was traced or matched to a traced one. Two halted the coordinator after an override, on a build
without history ids, and were not traced further. The last 1,870, all with a rollback of the coordinator, ran after the fixes above. Their 25 failures were errors of the model, and pass now.

Of 2,000 further seeds, two failed because a restore need not add what a cheating coordinator had aborted, which the model now allows. Seed 400009 of `mix` shows an open bug.
The only site that could reveal a rollback was dropped, so the gate opened without an epoch. When it returned, its records were charged to all of their sites, and past a quota.

## Injected bugs show what the faults miss

The first 2,000 seeds after those corrections passed, which proved little: three injected bugs of the new rules were detected by none of 60 to 120 seeds, and a fourth
by one of 120. They need a commit that has reached only some sites when a group is rolled back. The fault `interrupt_commit`, `rolls_back_at_commit` and the
`partial_commits` presets produce that.

| Injected bug | Before | After |
|---|---|---|
| `votes_not_voided` | 0 of 120 | 7 of 60 |
| `late_record_charges_every_site` | 0 of 120 | 3 of 60 |
| `lost_vote_not_recognized` | 1 of 120 | 3 of 60 |
| `question_answered_behind_closed_gate` | 0 of 120 | 4 of 40, once it bypassed both of the product's guards |

Bugs in deleted mechanisms became bugs in their replacements:

| 0.8.0 | Now |
|---|---|
| `attempt_not_superseded`, `drop_not_held` | `drop_ends_no_request`, `drop_withdraws_decided_request` |
| `successor_gains_site` | `offered_request_has_new_snapshots` |
| `vote_not_inherited` | `lost_vote_not_recognized` |
| `dropped_site_not_settled` | `question_not_answered`, `decided_attempt_aborted_by_question` |
| `undecided_attempt_charged`, `attempt_in_doubt_charged` | `undecided_attempt_committed_by_question`, `restore_charges_undecided_attempt` |

## The last failing seeds of 0.8.0

Each was traced on 50c9a6ab with `--preset mix`. A seed selects another schedule on later code, so its passing there shows nothing.

| Seed | Cause | Under final decisions |
|---|---|---|
| 84035253 | A drop superseded a decided attempt, and a second drop abandoned the successor. One site kept the charge, and no quota paid. | Excluded: the decision charges the quota. |
| 84045313 | Attempts counted as open at an upgrade from 0.5.0. A restored, dropped site settled three undecided ones as charged, and their analysts paid. The model expected no payer. | Excluded for new attempts: only a record charges. |
| 84053066 | After an override, the repair charged a draw only at the two sites that had committed it. A third analyst's release then paid for it at the other site, ahead of two earlier decisions. | Excluded: a record that a member reports charges all of its sites, in order. |
| 84085399 | A restored site held a decided attempt in doubt, and the coordinator then lost the decision. The site paid at the epoch, and its record had no payer. | Excluded: a restore stores the record, with its payer. |
| 84090529 | Two drops and a return. A pinned request joined a successor, and was redirected again, to a release that the model did not accept for its pin. | Excluded: there are no successors. |
| 84014933 | The model's error. A pin was correctly refused while another roster was active, and the pinned roster was active again when the analyst read that. | Not affected. The model now compares every roster since the request. |
