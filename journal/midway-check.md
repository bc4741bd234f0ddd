# Midway check of 0.7.0

A model that wrote none of the product's code did this check. All runs shared one 32-core machine whose load average was 25 to 100,
so they show safety, and say nothing about latency.

## Violations

| Effect | Cause | Found by |
|---|---|---|
| After one change returns a site and drops another, the next return needs every steward. The coordinator can also omit K more sites, and a new t is refused. | The manual approval of the transitional roster replaced `Policy.approved_roster_id`. | Seed 205: `site policy` failed with "on a roster of 1 sites". `tests/faults/test_transitional_approval.py` |
| `cluster restart` of a site stops partway if a `site publish` overlaps it: 2 of 8 restarts under repeated publications. | It counted the caught-up replicas once, and a publication returns when two of three have the store. | The fault `replace_keys` |
| **Open.** A `DELETE` gets 403 instead of 204 if the request was just refused and another analyst has sent it again. Nothing is pending or charged for the caller. | The new request does not record the earlier requesters. | Seed 206; `tests/faults/test_late_cancellation.py` |

The first two are fixed in 34963c38. No run showed a wrong value, a second draw, a second charge or a lost release.

## Promises and their checks

[docs/guarantees.md](../docs/guarantees.md#promises) names the checks of P1 to P9. Checks in **bold** are new.

| Promise | Source | Check |
|---|---|---|
| Every site's value or none; no partial answer during an outage | Requirements, P1, P6 | `documents_are_complete`, `charges_precede_documents`, `other_responses_have_no_values` |
| A saved release keeps its bytes; retries get the same noise | Requirements, P2, P3 | `saved_releases_stay_identical`, `draws_are_sticky`, `pooled_totals_are_sticky`, `idempotency_keys` |
| One charge, no overspending, no silent difference between ledgers | Requirements, P4, P8 | `charges_match_documents`, `nothing_is_overspent`, `quota_charges`, `ledgers_agree` |
| Changed data refuses a release | Requirements, P5 | `drift_refuses_new_releases` |
| A crash strands nothing | Requirements, P7 | `accepted_requests_finish`, `no_reservation_remains` |
| Nothing is acknowledged before its sync | P2 | **The fault `cut_power`**. A reboot only deleted the witness, and kept the page cache. |
| Event cohorts have the true values | events.md | `values`, `pooled_values`, with `--events` |
| A cancellation is free, frees its key, and spares other requesters | api.md | `cancellations_take_effect`; **`refusals_have_a_cause` for the other requesters** |
| The totals view is the document without sites' values, and never changes | api.md | **`totals_match_documents`** |
| Answers name a site that is out under standing approvals | network.md | **`missing_sites_are_named`** |
| After a return, saved releases are free and old pins work | network.md | **`equal_rosters_share_releases`, `pins_work_after_a_return`** |
| A lost location loses nothing and needs no restore | cluster.md | **The fault `lose_location`**, with every check |
| An upgrade, an outage, drift and a rehearsal need no other steward | upgrades.md, runbook.md | **`tests.faults.site_incidents`** |
| A margin costs the same during an outage | network.md | Not under load: `tests/joining/test_long_outage.py` |
| Single sign-on, group growth, proxies, `Call-Id` over plain HTTP, overload shares | Their pages | Not under load: their own tests, and the simulator for sessions |
| Timing reveals no patient | P9 | Not checked here |

Each check rejects a doctored record in `tests/faults/test_run.py`. `cut_power` shuts down an ext4 image without flushing it. With
the log's `fdatasync` removed, one such fault left a site stopped as rolled back, and the run could not finish.

## Recorded runs

`run` has all 29 faults and every steward action. `site_incidents` upgrades all 123 replicas with one fault per group, and between
two halves of that has one site's outage of 40 s, its return, its overwritten export and its restore rehearsal.

| Command | Commit | Sites | Calls | Faults | Result |
|---|---|---|---|---|---|
| `run --events --seed 101`, before the four new faults | 6114e09b | 4 | 2,376 | 30 | Passed |
| `site_incidents --sites 40` | bcdd7382 | 40 | 1,434 | 165 | Passed, after the correction of `snapshot_order` below |
| `run --events --seed 201 --sites 39` | 5661087e | 40 | 2,659 | 34 | Passed |
| `run --events`, seeds 202, 204 | 5661087e | 4 | 7,680 | 68 | Passed. Seed 203 ended with an error of the injector. |
| `run --events --seed 205` | 5661087e | 4 | 3,810 | 34 | The transitional roster, and a late document |
| A separate recorder with a network namespace per replica, two datasets and 16 checks | 5661087e | 40 | 5,074 | 27, with actions | Passed |
| `site_incidents --sites 40 --seed 2 --rate 6` | 52799209 | 40 | 3,793 | 165 | Passed |
| Ten short runs with faults every 0.5 s, without the oracle | 52799209 | 4 | | | Six passed. One hit the transitional roster, and three a late document, one of them also the missing `detail`. |
| `run --events --seed 202 --sites 39` | bff55db4 | 40 | 3,534 | 34 | Passed |
| The separate recorder, with a quorum override | bff55db4 | 4 | 5,641 | 32, with actions | One request that the override lost got 404, which is a stated limit. Nothing else failed. |
| `run --events --seed 205` | 05c389d1 | 4 | 2,224 | 34 | Passed |
| `run --events --seed 203 --sites 39` | 05c389d1 | 40 | 2,757 | 34 | Passed |
| `run --events --seed 206` | 554e1cc9 | 4 | 3,356 | 34 | The 403 of a cancellation |
| `site_incidents --sites 40 --seed 3 --rate 6` | 554e1cc9 | 40 | 3,248 | 165 | Passed |

The faults of `site_incidents` include its 123 restarts. Its outage is far shorter than a real one, so it does not fill the queue.
No recorded run restored the coordinator from a backup file; they roll its disks back, and one overrides its quorum.

These reports were errors of the recorder or the checker:

| Report | Error | Correction |
|---|---|---|
| A release is not on its pinned snapshot. | A pin of a returning roster gets the saved release of an equal earlier one, as documented. | Sites, keys and snapshots must equal the pin's. |
| One POST published two releases. | A late document; see below. | Only the predecessor of a release, open at a coordinator's reboot or rollback before that drop, is not counted. |
| A `site_policy` refusal has no cause. | The Python client's refusals were recorded without `detail`. | They have it. |
| Stewards had to approve a drop. | The recorder approved before the standing approval had applied. | In an outage it waits first. |
| `backup create` fails with an unknown field. | The scenario ran the old command on an upgraded site. | That site upgrades after its incidents. |

## A late document

If every site has committed a release when the coordinator reboots, the release gets its document even after a drop or an
abandonment. That keeps the promises, as `tests/faults/test_late_documents.py` asserts:

- Every site had committed, so P1 holds. The successor keeps its bytes, and both have the same values at the remaining sites.
- No site is charged again. An abandoned pooled release still costs no quota, so a quota that was spent meanwhile is not exceeded.

It has a price. An id that answered 308 or 409 later answers 200, and a repeat with the same idempotency key then gets that document
instead of the successor's. The alternative would lose a release that a client may have read, if the disks were old.

## Changes to the checkers since ac811a11

| Change | Verdict |
|---|---|
| A release without a requester may come from a repair, if its attempt was open at a cold start (3014227 and three more). | Stricter for conflicting calls, which now need a repair. Looser for the late document, and `check_recovery` still demands every site's commit. |
| Each restored backup's snapshots count (3012390). | As strict: only until that site has reported. |
| The first published attempt may pay for a draw (3010426). | Looser by one possible payer, who had reserved the draw. Overspending is still checked at each catalogue entry. |
| The budget probe waits for the cold start's check (3013566). | As strict: a check that never ends fails the run. |
| A late report of drift is a cause (3017598). | Looser only if the source had changed since the last yes vote. The refusal is free. |
| A site may ask for an account after `Resume`, and `had_lost_time` outlives its rollback (3300703). | They permit only refusals. `had_lost_time` needs a justified cause, and the count of accounts is still checked. |
| A pin may be answered under an equal roster. | As strict: members, keys and snapshots must be equal. The simulator still accepts the refusal of such a pin, which the fault runs now reject. |
| Only the text for a replaced roster is a cause; reads use `get_visible_release`; `test_open_seeds.py` is gone. | Stricter; what the API calls; its seeds must now pass. |
| A key may give two releases after a cancellation, and `cancelled` needs no cause of its own. | **Too loose.** A refused or earlier cancellation counted, a revocation excused all of an analyst's keys for the whole run, and anyone's cancellation excused anyone's refusal. Tightened. It hid no bug in 1,750 seeds. |
| The fault runs accept `cancelled` after a recorded `DELETE`. | **Too loose** for another requester's `GET`. Tightened, and no run failed. |
| The rolling upgrade counts `cancelled` as provoked. | As strict: `refusals_have_a_cause` checks each one. |

An injected bug that cancels every requester of a shared release failed 2 of 40 seeds before the tightening, and 9 after it.

## Scripts of earlier bugs

Of 147 scripts, 136 pass at 6114e09b. Four more pass once adapted: `light_waits_for_heavy_queue` and `restart_fails_publish` import a
module that has moved, `pending_bytes_have_no_share` sends codes that are now invalid, and `redirected_repeat_is_shed` needs a decided release.

**One still shows its bug.** In `large_definitions_block_site_leader`, a light release waited 3.6 and 5.6 s at 6114e09b, and 1.9, 2.6 and
19.0 s at 05c389d1, against a limit of 3 s. With small definitions it waited 0.2 and 0.3 s. The wait follows the machine's load. Its
cause is not traced.

Six rely on behaviour that was changed on purpose:

| Script | Change | Test |
|---|---|---|
| `dropped_site_margin`, `superseded_stale_schema`, `drop_merges_requesters` | A drop refuses an undecided request. | `tests/coordinator/state/drops/test_supersession.py`: `test_undecided_request_is_refused_at_no_cost_and_releases_its_key`, `test_attempt_that_keeps_its_votes_*`; and `test_drop_merges_the_requesters_of_two_decided_requests` |
| `known_17_pooled_release_charged_twice` | A pooled release is not decided while a site is down. | `test_held_drops.py::test_pooled_attempt_is_not_decided_while_a_site_that_voted_yes_is_down` |
| `restore_schema_order` | The repair recovers the schema, so the conflicting extension is refused. | `test_lost_versions_are_recovered_in_order` |
| `sql_differs_from_direct`, case `alter_type` | Inputs are typed, and a cast rounds as DuckDB defines. | `test_load_properties.py::test_cast_rounds_as_duckdb_defines` |
