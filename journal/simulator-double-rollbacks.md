# Two rollbacks in one simulator run

## Problem

The simulator rolled back at most one group per run, but most open recovery bugs of 0.6.0 need two rollbacks, or a
rollback and a drop. The recovery design also needed a measure of its complexity: the number of exceptions that the
model must grant before the product passes.

## Method

A profile lists the groups to roll back. Different groups have independent backup and rollback times. A second rollback
of one group restores the same backup or a newer one. Nine presets combine three pairs of targets with three workloads.

The first run reported diverged replicas in 13 of 300 seeds of `coordinator_twice`, and wrong bytes in 12. Both came
from the harness: it gave `Replica` no wall clock, so two overrides of one backup had the same term.

## Failures of the 0.6.0 design

Seeds 0 to 299 of each preset, with the product code of 1645abeb and the model of that commit:

| Rolled back | Swarm workload | Replacement, drop and return | Drop with pooled releases |
|---|---|---|---|
| The coordinator and a site | 42 | 30 | 53 |
| Two sites, or one twice | 0 | 0 | 2 |
| The coordinator twice | 1 | 1 | 0 |

| First violation of the seed | Seeds |
|---|---|
| A site asks its steward to account for lost time, or refuses for that reason, and the model knows no cause | 74 |
| A published release is not recovered | 33 |
| A site pays for an attempt that nobody committed, or that was refused | 11 |
| Another refusal without a cause: pooled setting (2), quota, budget | 4 |
| A release uses a snapshot that the site had replaced | 3 |
| A site votes yes against its policy, or on a retired snapshot | 2 |
| Values left a site without a charge | 2 |

These 129 failures were not traced one by one. The first row is probably a gap of the model, which did not count a
site's override as a restore. The second includes releases that no party still held.

## Exceptions in the model of 0.6.0

An exception is a condition under which the model, because of a rollback or a drop, accepts behaviour that it otherwise
reports as a violation. One that is written in two functions counts once. Those for a cheating coordinator do not count.

| | After a rollback of the coordinator, the model accepts | Function |
|---|---|---|
| C1 | An accepted request or a release that is unknown | `_may_be_lost` |
| C2 | `unavailable` | `_is_transient` |
| C3 | A refusal because of a site's settings at the backup | `list_reported_values` |
| C4 | A repeat on a replaced snapshot | `_check_release` |
| C5 | A site that acknowledges the abort of an attempt that it committed | `_check_outcome` |
| C6 | A refused attempt that keeps charges | `check_refuse` |
| C7 | `not_found` for a lost network snapshot | `_pins_lost_snapshot` |
| C8 | `invalid_request` for a column of a lost schema | `_may_lack_columns` |
| C9 | A site's refusal of a lost schema | `_has_refusal_cause` |
| C10 | A site's refusal of a roster whose replacement was lost | `_uses_replaced_roster` |
| C11 | A quota charge that is deferred until a second publication | `check_publish` |
| C12 | A recovered draw that costs no quota | `check_recovery` |
| C13 | A shared draw whose payer changes | `check_recovery` |
| C14 | A repaired charge without a payer | `check_reported_commits` |
| C15 | A settled charge without a payer | `_record_settlement` |
| C16 | A quota that is exceeded by deferred charges | `audit_ledgers` |
| C17 | No recovery of a release that has one site or a redirect | `_check_releases_were_recovered` |
| C18 | The refusal of a provisional request | `_check_refusal` |
| C19 | A refusal after too many closed attempt numbers | `_check_refusal` |
| C20 | A refusal because the request may have ended in the lost entries | `_check_refusal` |
| C21 | `quota_exceeded` because of other analysts' lost charges | `_get_lost_cost` |
| C22 | `budget_exceeded` because of reservations alone | `_has_lost_draws` |

| | After a rollback of a site | Function |
|---|---|---|
| S1 | Any yes vote before the restore | `check_reply` |
| S2 | A yes vote in drift, if a publication was lost | `_check_yes_vote` |
| S3 | A commit and an abort of one attempt | `_check_outcome` |
| S4 | Restored charges above the total | `_check_budget` |
| S5 | The backup's total | `list_merged_values` |
| S6 | The backup's policy | `_may_restore_refuse` |
| S7 | Pooled output that is disallowed | `_may_restore_refuse` |
| S8 | `data_drift` because of a lost publication | `_may_restore_refuse` |
| S9 | The refund of a draw that stayed sealed | `get_final_draws` |
| S10 | A refused attempt that keeps charges, if its rows were withdrawn | `_are_lost_rows_withdrawn` |
| S11 | A refusal after every yes, before any commit | `_check_refusal_charges` |
| S12 | A charge for an attempt that was open at an upgrade | `are_commits_recorded` |
| S13 | A dropped site that never detects its rollback | `check_settlement` |
| S14 | A dropped site that pays for an attempt without a commit | `check_settlement` |
| S15 | A reported charge without a payer | `check_reported_commits` |
| S16 | A refusal that follows from a lost no vote | `_is_no_vote_lost` |
| S17 | A refusal until the steward accounts for lost time | `may_lost_time_refuse` |
| S18 | A new total below the charges, before the restore | `set_budget` |
| S19 | A dropped site whose charges exceed its last total | `_audit_site` |

| | After a drop | Function |
|---|---|---|
| D1 | An abort without a no vote | `check_call` |
| D2 | A second draw and charge of a committed pooled release | `_is_abandoned` |
| D3 | A commit and an abort of one attempt | `_check_outcome` |
| D4 | A pinned request that moves to a successor | `_is_successor` |
| D5 | Definitions that a successor inherits | `_check_definitions` |
| D6 | The refusal of a body that the new sites cannot resolve | `_has_refusal_cause` |
| D7 | The refusal of a pinned snapshot of an earlier roster | `_pins_inactive_roster` |

That is 48 exceptions: 22, 19 and 7.

## Exceptions in the model of the epoch design

| Cause | 0.6.0 | Deleted | Added | Now |
|---|---|---|---|---|
| The coordinator's rollback | 22 | C9, C11, C12, C14 to C22 | An abort by an epoch; a kept idempotency key on an earlier roster; a second epoch after a second rollback or override | 13 |
| A site's rollback | 19 | S15 | | 18 |
| A drop | 7 | D6 | `roster_changed` | 7 |
| Both sides' rollback | Not simulated | | A lost setting; a lost document; a lost charge, if no site kept the release or the steward is asked; a refusal that keeps charges | 4 |
| Total | 48 | 14 | 8 | 42 |

Several of the others are narrower. C3 and C4 end with the site's report to the epoch. C13 needs an earlier decided attempt
that ended unpublished. S5 to S7 end with the restore, unless the coordinator was rolled back too. S14 needs a logged
decision, and D2 an operator who abandons the release. Two are wider: S16 now accepts any retryable refusal of an attempt that
the site may have lost, and S17 also covers a site's override and pending restore.

The old model had a case for each of the repair's entry types. The new one reads which catalogue entries and refusals an entry
adds, and a rewrite of the repair needed no change in it. Quotas are checked at every charge, without an allowance.

## Bugs in the first version of the epoch design

| Bug | Cause |
|---|---|
| The automatic repair omitted releases and charges. | It skipped attempts below the log's last number, which a new leader had already raised above the lost ones. |
| A lying site could charge any analyst's quota. | After a failed signature check, the payer of a shared draw came from the site's unsigned record. |
| A published release cost no quota after a site's restore. | The repair copied the draw of an attempt in doubt, without a payer, between its commit and its publication. |
| A drop waited 30 s for the repair. | A dead site's connection had not closed. |
| Sites refused requests that fitted, after an epoch. | They kept the reservations of lost attempts until the floor passed them. |
| The retry of an aborted pooled request got `idempotency_conflict`. | Its key stayed bound to a mechanism that a steward had changed. |
| An abandoned pooled release cost quota. | The exemption omitted the earlier payer of a shared draw. |

An index step of 256 attempts hid the first bug in most seeds, so 12 of 19 seeds used a step of 1 until that index was deleted.
A requested repair hid it in all, so the simulator now requests one only after a site's restore. Ignoring the fence was detected
by none of 60 seeds at first: a late call lowered the site's stored epoch, against which the check compared it. With a check
that the epoch never falls, and a busier preset, 12 of 40 seeds detect it.

## Speed

A swarm seed of 0.6.0 took 0.34 CPU seconds, so 100,000 take about 18 minutes on 32 cores. The profile is flat: 28% is in
`consensus/`, 14% in the replay check, and no function has over 4.5% itself. Cryptography takes about 3%.

| Change | CPU seconds per seed, in three concurrent runs of 60 seeds on a busy machine |
|---|---|
| None | 0.31, 0.40, 0.40 |
| Memoized public keys, a larger parser cache, and no restore after an entry without a command | 0.30, 0.31, 0.33 |
| None, in a second comparison | 0.34, 0.35, 0.37 |
| conda-forge's build of Python 3.11, which was not adopted | 0.31, 0.31, 0.32 |

The profile attributes about 5% to the first change, so the rest of that difference is noise. A large gain would need fewer
idle Raft messages or a replay of only some entries. Both would weaken the test.

A later profile of half swarm seeds and half double rollbacks had one peak: 16% went to parsing the requests that analysts
retry every 20 ms at a closed dataset. The simulator now keeps each refusal until the replica's state changes, which
changes no message. Each row is the same 52 seeds, run at the same time on a busy machine:

| Change | CPU seconds per seed |
|---|---|
| None | 0.69, 0.69 |
| The cache of refusals | 0.61, 0.62 |
| Also one garbage collection per seed, not adopted | 0.61, 0.61 |
| Also conda-forge's Python 3.11, which is built with profile-guided optimization | 0.55, 0.55 |

In one earlier run, conda-forge's 3.14 took 0.58 s, with its JIT 0.59 s, and its 3.11 0.56 s. A longer retry interval would
save more, but fewer requests would then arrive just as a dataset opens.

## The mix

Swarm seeds found none of the wrong charges after two rollbacks, which the presets found in about one seed of 1,000.
So `--preset mix` draws a preset for each seed by `MIX_WEIGHTS`. Each of the 13 presets with two rollbacks, or with drops
and a rollback or reboots, gets 3%. Each other preset with a rollback gets 1%, each remaining one 0.2%, and the swarm 35%.

About 50,000 seeds of the mix and of these presets, on seven commits, had 11 failures with 11 causes. Six were
[errors of the checker](bugs/bug-open-simulator-seeds.md). None was a swarm seed. The other five were bugs:

- [A site could spend lost charges again after its quorum override](bugs/bug-override-skips-account.md).
- [A repair copied a fresh commit's charge without its payer](bugs/bug-repair-overtakes-commit.md).
- [A delayed history page made a site ask for a second account](bugs/bug-history-page-undoes-epoch.md).
- [A restore resumed a site that had lost an approval again](bugs/bug-restore-resumes-without-approval.md).
- [A site's restore waited 30 s for another site](bugs/bug-restore-waits-for-silent-site.md).

## The run of 100,000 seeds

`python -m tests.simulation --preset mix --first 10000000 --count 100000 --processes 28`, at commit 95fc6fa8, on a shared machine
of 32 cores. It took 68 minutes, at 0.55 CPU seconds a seed, and 12 seeds failed. So the goal that all pass on one commit is missed.
Nine of them still fail in 0.7.0.
[The note on open seeds](bugs/bug-open-simulator-seeds.md) has the details.

| Seed | Preset | Cause | Fix |
|---|---|---|---|
| 10004438 | `two_sites` | Checker: it demanded the charge of a lost commit that a cheating coordinator had concealed, which is a proven limit. | The model, in 09258a9e |
| 10031049 | `outages_with_rollback` | Checker: it expected a reopened attempt to pay for a draw that the site had refunded, and had committed for another analyst. | The model, in c9115e8d |
| 10037767 | `coordinator_and_site_drops` | Product: after an undetected rollback of both sides, a waiting request was drawn on a site's previous snapshot. | None. It is a known issue, with an expected-to-fail test. |
| 10067937 | `coordinator_and_site` | The same as 10037767. | The same |
| 10077213 | `coordinator_twice_pooled_drops` | Product: the repair took one payer for two attempts of a release, at two sites. Checker: it credits the recovered release to the first attempt, also at the site that never committed that one. | The product, in the first fix below. The model is not fixed, so the seed still fails. |
| 10077836 | `swarm` | The coordinator and a site were on old disks. The operator confirmed the sites while the only site with a later log position was absent, which ended the check of the rolled-back site. The later epoch did not make that site ask for an account, so it can spend three lost draws again. | None. The seed still fails. |
| 10080881 | `repairs_with_drops` | Probably the product: a quota has the cost of an abandoned pooled release, after a site's restore, its return and a repair. Read from the trace, and not confirmed. | None. The seed still fails. |
| 10086692 | `coordinator_and_site` | The message of 10037767. Not traced. | None. The seed still fails. |
| 10092379 | `coordinator_twice` | A coordinator replica's applied entry is not in the leader's history. The second of two rollbacks started a lower term than the first had reached. Not traced further. | None. The seed still fails. |
| 10093426 | `repairs_with_drops` | One key gave two releases, after a coordinator's reboot, a drop, a return and a site's rollback. Not traced; it may be a [late document](midway-check.md#a-late-document). | None. The seed still fails. |
| 10093681 | `two_sites_drops` | The message of 10004438. Not traced. | It passes on later code. |
| 10094683 | `coordinator_twice_drops` | A quota lacks one request's cost, after two rollbacks of the coordinator, a drop and a return. Not traced. | None. The seed still fails. |

Two wrong quota charges were found by reading, before seed 10077213 showed the first. Their fixes are later than the run's commit, and passed 150 new
seeds each of `reboots_with_drops_and_rollback`, `coordinator_twice`, `coordinator_twice_pooled_drops` and `coordinator_and_site_drops`.

- [A repair took one payer for two attempts of a release](bugs/bug-second-attempt-changes-payer.md).
- [A repair copied the charge of a cold-start doubt without its payer](bugs/bug-cold-start-doubt-has-no-payer.md). One variant is open.

A quota is an analyst's largest sum at any site, so the model's check misses a wrong payer at any other site. It was not measured whether
that hid the second, or no seed reached it.
