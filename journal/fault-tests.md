# Fault tests on real processes

The problem: the simulator cannot show that the event loop, the HTTP API, SQLite, `fsync` and the
commands keep the promises. `python -m tests.faults.run` records clients, stewards and ledgers while
real replicas fail, and checks the record.

## Design

| Option | Outcome |
|---|---|
| Assert inside the load loop | Not built. It cannot judge a refusal or a snapshot without knowing what else was in progress, and it cannot run beside faults injected from outside. |
| Record, then check offline | Chosen. Steward actions are intervals, so a check asks which values can have been in force during a call. A record can be checked again, and doctored to test the checker. |
| The benchmark's cohorts alone | Many match a few of 3,000 rows, less than the noise bound, so a wrong snapshot would pass. Most requests therefore also carry one count of nearly all rows, and consecutive snapshots differ by 1,000 rows or more. |
| Stop the 40th site with SIGSTOP | Not built: a paused site's ledger cannot be read, so the state before the kill would be a guess. Relays in front of two sites hold back the coordinator's messages instead. |

## Bugs found

None gave a wrong value, lost a saved release or charged twice.

| Bug | Found by | Fix |
|---|---|---|
| A coordinator that met a damaged record answered 500, which clients do not retry. | Runs A and B | 503 |
| A coordinator answered 500 between closing its database and closing its API, after damage or a full disk. | Run B, twice | 503 |
| A damaged record stayed unnoticed until someone read it, in run A some 30 s later, so damage could accumulate on every replica. | Run A's log | `runtime/scrub.py` reads every record at start and daily. |
| When only a leader was cut off from the other group, almost nothing was published for the whole partition or longer (18 s and 10 s), although a follower had a path. | Run D's timeline | `runtime/reachability.py`. In run F, under 16 s partitions, the stalls were 8 to 10 s, of which 5 s is the TCP timeout. [transport.md](transport.md) takes that to about 1 s. |
| A replica could not restart, because an outgoing connection had its port: that machine's ephemeral range began at 16384. | Run B | Allocation excludes the machine's ephemeral range. |
| `cluster status` failed if a publication deleted its temporary directory during the listing. | Run H | Hidden directories are not listed. |
| A deeply nested hello raised `RecursionError` in the event loop. It closed only that connection. | Fuzzed frames | Refused like any other invalid hello |
| One analyst could occupy every heavy worker and the whole 32 MiB parse queue, and a 1 KiB body had the full step limit on the event loop. | Reading the code | One job at a time per analyst, held across a disconnect; 2,000 steps on the loop |

Open: one coordinator logged "does not serve; after a rollback" about a healthy site, during the
first start of run F's network. Connections without a token are not limited in number.

### Refusing a costly body

Worker CPU for 1 MiB of each shape, one run each, on a busy machine:

| Body | Steps per byte | Limit of 4 million | Also 1 million + 3 per byte read |
|---|---|---|---|
| 40 alternating levels | 16 | refused in 2.1 s | 0.9 s |
| Balanced trees | 9 | refused in 2.7 s | 1.2 s |
| Nested `IS NOT TRUE` | 11 | refused in 2.8 s | 1.4 s |
| Seven plain shapes | 0.1 to 2.3 | accepted in 1.2 to 2.5 s | accepted in 1.7 to 2.5 s |

A lower fixed limit would refuse plain bodies that are within the stated limits. So a body that is
padded, or invalid only at its end, still costs about as much as an accepted one, and the queue per
analyst is what protects others. Most limits are now [checked earlier](overload.md#refusing-a-costly-body).

## Runs

Three sites of three replicas and three coordinators (four sites in H and J), with 0.5% of site calls failing. Calls and
documents are totals of the runs that reached the checker. "Separate" is one replica on each of 12
virtual machines, with the recorder on a 13th; it has no drift, since the replicas do not see the sources.

| | Commit | Setup | Faults | Calls | Documents | Result |
|---|---|---|---|---|---|---|
| A | 1cb49c5 | 8 runs of 90 s, seeds 13 to 20, 20 or 40 sessions a second | 248, of 14 kinds | 42,478 | 9,048 | 7 held. One stopped on a 500. |
| B | 1cb49c5 | 8 runs of 100 s, seeds 113 to 120, 30 a second | 229, of the 7 disk kinds | 51,891 | 11,072 | 4 held, 3 had one 500 each. One stopped on the port collision. |
| C | 1cb49c5 | Separate, 190 s, seed 101 | 14 power losses: all coordinators 5 times, a whole site 7 times, one replica twice; 8 also lost the witness | 7,804 | 1,806 | Held |
| D | 1cb49c5 | Separate, 200 s, seed 102; round trips of 40, 90 and 160 ms, 0.5 to 2% loss | 17 partitions, 5 of them one-way | 8,239 | 2,001 | Held, with the two stalls above |
| E | 4319f94 | 8 runs of 100 s, seeds 213 to 220, 30 a second | Half with all 15 kinds, half with mostly group faults; 25 site rollbacks in the 7 runs tallied | 97,366 | 9,768 | All 8 held |
| F | 4319f94 | Separate, 170 s, seed 103, the same delays | 6 partitions of one replica from the other group; 3 power losses of a whole group, on disks of 200 or 300 operations a second | 5,310 | 1,890 | Held |
| G | 4319f94 | Separate, 50 s, seed 104, **`fdatasync` disabled** on the coordinators | One power loss of all coordinators | 1,625 | 598 | **8 checks failed**, P2 170 times, as they should |
| H | 7520a89 | 8 runs of 120 s, seeds 313 to 320, 12 a second | 306, with 11 site rollbacks | 25,244 | 5,379 | 7 held. Seed 317 stopped on the listing bug. |
| I | 7520a89 | Separate, 110 s, seed 105, the same delays | Clocks stepped by 2 hours and 2 days, and back; 5 power losses of a whole group, one behind a partition | 3,724 | 1,016 | Held |
| J | e5723de | Seed 317 again, after the fix, with the bitmap store | 59, of 9 kinds | 2,751 | 687 | Held |

One more run, of seed 317, was discarded: it ran from the working tree while the store format was
replaced. Run long tests from an installed commit. The simulator's findings are in [simulator.md](simulator.md).

Run G is the control: it shows that a power loss really drops unsynced writes, and that the checker sees it.

A wrong guess: parts of run E seemed stalled, with 25 s of no charge. In the one run examined, sites were
failing back to back while reservations fell, which fits a backlog whose snapshots had been retired. It drained
after the faults. A seed fixes the traffic and the order of faults, not their timing.

`pytest tests/faults` took 50 s on 4 of 32 busy cores, and 155 s pinned to 2 cores.

## The second check

The promises were listed again from the README and `docs/`. The first checker lacked these:

| Promise | Now |
|---|---|
| A roster change fails no request, a release never gains a site, only a drop redirects, and a dropped site's last charges reach the coordinator | `roster` action; `roster_order`; every site returns before the final comparison |
| A site's policy binds from the moment that it is confirmed | `policy` action; `policies_are_enforced`, and a cause for each `site_policy` |
| `--retire-previous` retires at once | `withdraw` action |
| A backup and `site restore` bring back every charge | `restore_backup` fault |
| A replaced token stops working at every replica, although a first-time `POST` has no read barrier and repeats are cached | `revoked_tokens_are_refused` |
| `reconcile` and `audit --verify` pass | Run on every site at the end |
| A large document, logged in parts, reads back identically | Means of 20,000 cells |

Drift and restores need the replicas' files. A remote shell would tie the recorder to one kind of
network, so it invites two sites on its own machine instead. Still outside the record: schema changes,
a second dataset and quorum overrides (simulator and `tests/recovery`), period caps, certificates, and
that erasure deletes the files.

### Review of changed fault tests

| Change | As strict? |
|---|---|
| `test_restore.py` expects a refund for an open attempt | Stricter: another site voted no, so nothing was committed. The simulator checks that opened values are paid for. |
| The audit exempted a site that was rolled back and dropped | No. Replaced by a check of each settlement, and the system is fixed: see [simulator.md](simulator.md). |
| Refusal causes and charges, and snapshot order, are not checked between a coordinator's rollback and its repair; nor, after it, that a commit excludes an abort | Yes for every earlier scenario: it applies only to the new fault, about one seed in twelve. P1, P3, site budgets and the final audit still run there. |
| A dropped site may answer an abort of an attempt that it committed and forgot | Needed by the settlement, whose outcome is now checked. |
| The exemptions for added sites were removed | Stricter |
| A probe needs no earlier no vote; a receipt is no answer; a document is joined from its parts | Yes. Neither message changes state. |
| `vote_not_inherited` may be reported as P2 too; the CPU cap reads the whole process tree | Yes |
| An empty sealed reply is not opened, since assembly moved to followers | Yes. The reply that goes to the follower is. |
| Timeouts, limits, seeds and workloads | None was relaxed. Workloads only grew. |

### Runs of the second check

"Separate" is 3 coordinator machines and 24 site machines, with a site's replicas on three of them,
round trips of 40, 90 and 160 ms, and 0.5 to 2% loss. Two more sites join from the recorder's machine,
which gives them drift and disk faults. From 64 sites on, relays and assembly on followers are in use.
Runs with the same commit shared the machines and their faults.

| | Commit | Setup | Faults and changes | Calls | Documents | Result |
|---|---|---|---|---|---|---|
| K | Several, up to 83c6570 | 12 runs on one machine, up to 90 sessions a second; two with relays, follower assembly and document parts forced on | All kinds | | | Held. One ended with a coordinator's backup restore: 263 of 263 lost releases had the same bytes again, at no charge. |
| L | cab5219 | Separate, 40 and 66 sites, seeds 2001 and 2002 | 6 partitions, 3 kills, a pause; 13 and 17 roster changes; 2 restores each | 14,553 | 3,854 | Held. The final audit was stopped, since 42 threads starved each other; it now uses processes. |
| M | cab5219 | 6 runs on one machine each | 236 | 40,057 | 13,421 | Held |
| N | 672c3ca | Separate, 40 and 66 sites, seeds 2003 and 2004 | Power loss of all coordinators 3 times and of whole sites 3 times, half with the witness lost; 2 partitions, a kill; 10 roster changes and 4 restores each | 12,664 | 2,210 | 66 sites held. **40 sites failed one check**: see below. |
| O | **77527db** | Separate, 40 and 66 sites, seeds 2005 and 2006 | Power loss of all coordinators twice and of whole sites twice, half with the witness lost; 3 partitions, a kill; at 40 sites, 14 roster changes, 87 publications and 5 restores | 14,108 | 2,933 | Held |
| P | **77527db** | Separate, 40 sites, seed 2007 | The same faults; then a restore of the coordinator's backup | 4,121 | 762 | Held. The restore lost 195 releases, and the repair, of about 3 minutes, made the ledgers equal. Requesting the 195 again, one at a time, had not finished when the machines were released, after 1.5 minutes or more. See [below](#lost-releases-after-a-coordinator-restore). |
| Q | **77527db** | 6 runs on one machine each, seeds 5029 to 5034 | 245 | 42,432 | 11,358 | Held |

In run N, a site was restored from a backup after it had committed four draws of requests that were still
open. The restore reserved them, the site refused the requests for lack of rows, and it was refunded,
since another site had never committed. The 38 or 39 other sites kept the charge, which is the stated
exception to P4. `ledgers_lose_nothing` predated the rule that a restore reserves, and called every charge
final. It now accepts that transition only for a request that was open during the rollback, and a refund
only if another site refunded the statistic too. The record passes it. Run O used the earlier form.

During run L, coordinators logged that their ledger lacks a site's charges. A test reproduces that: a
drop ends the dropped site's reservations at once, and its last charges are recorded only by the
settlement. The difference is real but harmless, since the site cannot return before it has settled, and
the advice to repair was false. The comparison now skips a site's dataset while it has unsettled attempts.

## Second review of changed checks

By reading the code and its history; no test was run. Each old check was wrong. Three of the
replacements accept more than they need to.

| Change | Was the old check wrong? | As strict? |
|---|---|---|
| `check_ledgers_lose_nothing` (86bf02f) | Yes. A restore reserves an open request's charge again ([recovery.md](recovery.md)). | **No.** `_is_settled` accepts a refund of the statistic at another site on any snapshot and from any attempt. An unrelated refusal therefore excuses the loss of a charge whose values opened, if the release is never published. Published draws are still checked by `charges_match_documents`. No doctored record tests the exception. |
| `Model.check_settlement` (b2f427c, 83c6570) | Yes. "Not charged" is also the answer of a site that forgot a closed attempt and kept its charge. | Yes for the final ledger: the audit requires a charge for `opened_draws` after a rollback, and for `sent_draws` otherwise. Each direction has a planted bug. A wrong refund passes if another attempt charges the same draw before the audit. |
| The overspending check in `_audit_site` (b2f427c) | Yes. It exempted every site that was rolled back and dropped. | Stricter for those sites, which now have the highest total ever set as a bound. **Weaker for the others**: `undecidable_draws` is subtracted without requiring that the site was rolled back and is still dropped, so such draws can exceed its total. |
| `inspect_command` checks a publication before it reads rosters (672c3ca) | Yes. A damaged roster raised before the model had recorded the publication. | Yes. It suppresses nothing. As before, that exception skips the checks of a `Refuse` or `SettleAttempts` entry, which is inspected only once. |
| `Operator.maintain_network` suppresses `DamagedState` (672c3ca) | Yes. The simulator's own read of injected damage is no failure of the system. | **Slightly weaker.** Unlike `Node._handle_failure`, it does not require `corrupt_keys` or a discarded entry. A `DamagedState` with no injected damage passes if no other read meets it. |

The last two gaps are closed: `undecidable_draws` is subtracted only for a site that was rolled back and
dropped, and the operator requires injected damage. 3,000 default and 1,000 `membership` seeds pass with
both. The first is closed too: `_is_settled` requires that the other site's draw became refunded after an
open request began, on a snapshot that this request can have had. Two doctored records, with an earlier
refund and with one on another snapshot, pass the old check and fail the new one; a related refund passes.

## Third review of changed checks

Of the changes since 0.1.0, by a model that wrote none of them.

| Change | As strict? |
|---|---|
| `_is_settled` (bb525e0) | Stricter. It accepts a subset of the refunds that it accepted before, and the reopened draws are the same. |
| The analysts' causes of `site_policy` (34b66d0) | Stricter: a rollback no longer excuses that refusal. A `Readmit` gets every check of a `Refuse`. |
| `test_charge_of_another_release_under_the_same_number_is_not_recorded` (34b66d0) | Yes. The request is now published, so the old assertions could not hold. With the guard in `Driver._record_answer` removed, the new ones fail. |
| Reply widths in `Model._check_sealed_reply` and `attacks.py` (ece75d3, 8e72287) | **No.** One reply per release became one per width, whichever was requested. A site that chose the width from its values, and so leaked them through a message size, passed. The model now requires the requested width, unless the coordinator cheated on that attempt. The planted bug `reply_width_depends_on_values` is found only with this rule. |
| `test_newer_log_format_is_refused` | **Slightly weaker.** Version 99 missed an off-by-one, now that older versions are accepted. It uses the next version again. |
| `test_authenticated_peers_cannot_crash_a_replica_with_garbage_frames` (7f7495c) | Yes. It failed from 545a728 on, because it expects its own hello in the response, and that lacked the ping flag. Only the flag was added, by the model that made this check. |
| The relay's silent paths, the leader hand-over test, and renamed functions in `planted_bugs.py`, `groups.py` and `direct.py` | Yes. No assertion changed. |
| The benchmarks' value checks (c319acc) | Stricter. Each release is still checked at one site at least, and at more by default, with the same bound; the noise's mean is checked too. DuckDB now checks only the sample, and so also the NumPy oracle's rows. `--export-values` defers the check, so such a run is unchecked until its files are. |

## Lost releases after a coordinator restore

Run P left open whether requesting 195 lost releases again was slow or stalled. It was repeated on one
busy machine, on 16 cores: 40 sites of three replicas, 10 rows each, a backup, 195 releases in five stages,
a restore, `reconcile --repair`, and the same requests with their snapshots pinned. One run each.

| Between backup and restore | 0.1.0: repair | Identical | Now: repair | Identical |
|---|---|---|---|---|
| No change | 47 s | 195, in 7 s | 12 s | 195, in 12 s |
| 4 rotations | 85 s | 117; 78 got 404 | 11 s | 195, in 9 s |
| 4 rotations, a drop and a return | 82 s | 39; 156 got 404 | 15 s | 195, in 20 s with the roster changes |

Nothing stalled. Run P made its requests one at a time, with round trips of up to 160 ms and loss, so
half a second each would explain it; that was not measured. But the repetition found three faults.

| Fault | Cause | Fix |
|---|---|---|
| **A wrong count.** `arm <> 'a'` gave 1 instead of 2. | The restored coordinator lacked a schema extension, and capped the network snapshot's schema version at its own. The negation then omitted the new value, and the record kept that version after the extension was repeated. | A snapshot of an unknown schema version makes the dataset unavailable until the extension is repeated. |
| A release between two lost rotations could never be requested again. Without the pin it was charged again. | Its id hashes every site's snapshot id, and the sites' views show only the current ones. | A site records each network snapshot with the first prepare on it, and the repair reports them. |
| The repair was slow. | One replicated write per release and site, one after another | Up to 50 draws per write |

Two other designs for the second fault were rejected without being built. Joining the sites' audit events by
release id needs no new record, but a site that did not rotate has no missing draw to report, and the audit
trail has no roster id. Having sites seal their committed replies again would also recover releases on
retired snapshots and earlier rosters, but opens a second path by which values leave a site, around
retirement and unpinned rosters. So those on a retired snapshot stay lost, and those of an earlier roster need
the roster changes repeated in order, which gives the same roster ids.

## The third check

Since 0.1.0, the transport, checkpoints, key indexing, hand-over, resends, replies, assembly and the
restore were rewritten for speed. A model that wrote none of that listed the promises again from the
README and `docs/`. The recorder lacked these:

| Promise | Now |
|---|---|
| A compressed response has the same bytes | Half of the calls accept `zstd`. |
| 32-bit replies give the same values | More histograms of 20,000 counts. The heavy requests had turned theirs into means. |
| The Python client's hedged copies publish and charge once | 4% of sessions use the client; `requests_publish_once` |
| After a coordinator's restore, a lost release has the same bytes and costs nothing | `tests.faults.lost_releases`, which the second check ran as a script, and did not finish |

Still outside the record are the items listed under the second check, and overload, the hand-over on
steal time, and the limit of 50,000 pending keys at its real value. Upgrades are in
[upgrades.md](upgrades.md).

### Runs of the third check

Three coordinator machines and 18 site machines, with a site's replicas on three of them. Each network
had its own recorder machine, from which two more sites joined. Those two got all 16 kinds of
`--faults`, and every site could get any action, except in U and Y, which had only rotations and no
`--faults`. R and V were asked for a checkpoint on every replica each 0.3 s, so that power losses meet
checkpoints; which ones did was not observed.

| Faults | Content |
|---|---|
| Power | Power loss of one replica of a group, of 6 to 11 whole sites, of all coordinators, and of every machine, each with and without the witness; two on disks of 400 or 1,000 operations a second. Kills, pauses, and empty disks on a coordinator machine and a site machine. |
| Network | Round trips of 40, 90 and 160 ms, 0.5 to 2% loss, reordering and duplicates; 12 to 14 partitions, 3 or 4 of them one-way and one with a power loss behind it; a power loss of all coordinators |

| | Commit | Sites, seed, sessions a second | Faults | Roster changes; site restores | Calls | Documents | Result |
|---|---|---|---|---|---|---|---|
| R | c1760d8 | 40, 3001, 25 | Power, 11 losses | 24; 4 | 9,557 | 2,815 | Held |
| S | c1760d8 | 66, 3002, 10 | The same | 17; 3 | 5,475 | 1,062 | Held |
| T | c1760d8 | 40, 3003, 20 | Network | 13; 2 | 6,111 | 1,262 | Held |
| U | c1760d8 | 40, 3004, 15 | The same; then a restore of the coordinator's backup | 1; 0 | 3,465 | 1,985 | Held. All 1,409 lost releases were identical and free. Over the WAN, the repair took 129 s and the requests 43 s. |
| V | **33ff52e** | 40, 3005, 25 | Power and network, 11 losses | 33; 6 | 17,811 | 4,478 | Held |
| W | **33ff52e** | 66, 3006, 8 | The same | 17; 4 | 3,722 | 1,000 | Held |
| X | **33ff52e** | 40, 3007, 15 | The same | 33; 5 | 10,418 | 2,764 | Held |
| Y | **33ff52e** | 40, 3008, 10 | The same; then a restore of the coordinator's backup | 1; 0 | 5,430 | 2,568 | Held. All 1,966 lost releases were identical and free: 79 s and 28 s, with 40 ms to 14 sites. |
| Z | Six on each of the two | 3, on one machine, 30 | 695, of all kinds | | 68,973 | 21,498 | Held |

The check was repeated on 33ff52e because of a fix that the simulator found (80c99f4). Its first start
failed before any load, on invitation files left by R to U, and was made again with the same seeds. Half
of the runs in Z had thresholds lowered, so that relays, follower assembly, batches, document parts,
compaction and key indexing ran all the time. Six local runs before the code freeze held too.

After R, S, V, W and X, the three replicas of the coordinator, and of each site on the site machines,
had the same checkpoint and records. In V, a replica that kept its disk wrote 769 to 1,416 checkpoints,
and a coordinator deleted up to 56 log segments.

| Longest gap between new releases, in U and Y | Seconds |
|---|---|
| One replica of a group cut off from the other group, no delay | Under 0.7 to 1.4 |
| The same, with round trips of 90 or 160 ms | Under 0.7 to 1.9. With no fault, this WAN has gaps of up to 1.7. |
| Power loss of all coordinators, or of every machine, started again after 1 s | 3.1 to 6.1; 7.1 on slow disks |

Not every cut hit a leader. In U, a coordinator that could receive from its peers but not send to them
stalled releases for 4.0 s, and in Y for 1.4 s; [partitions.md](partitions.md) examines that. S and W had gaps of up
to 55 s. Those examined fall within an injected outage of a site on the recorder's machine, which took
up to 120 s there. The recorder of W also made no call for up to 16 s at a time, probably starved by its
own threads, so its load was uneven.

No promise was violated, and nothing in `src/` was changed. The logs were searched, except those of the
joined sites of T, U and Y, and those after Y's restore. Their only tracebacks are of replicas that
exited on a full disk. In one such exit, 0.2 s before the end, a coordinator also logged an
unhandled exception for writing an HTTP response to a closed socket; [transport.md](transport.md) has a cause, now fixed.

## Fourth review of changed checks

By the model that made the third check.

| Change | Was the old check wrong? | As strict? |
|---|---|---|
| The budget probe waits for duplicates (51f1008) | Yes. "Exactly k succeed" assumes no other request, and an unanswered one may still apply. Seed 6030229 fails without the wait and passes with it. | Yes. The assertion is unchanged, the wait is the network's own bound, and every planted bug is still found. |
| Unapplied commits of a backup (33ff52e) | Yes. The restore and override erase the witnesses that proved the majority. | Yes. An entry is exempt only by exact term and index, and only if it passed the same test at the backup. |
| A reply has the requested width (3fafa1f) | Too weak | Stricter. Only an attempt with conflicting calls is exempt, and its replies must still open to one draw. |
| `test_newer_log_format_is_refused` | Version 2 is now the current one. | Yes. It uses the next version. |
| `accepts_pings` in the hello of `test_bad_input.py` (7f7495c) | Yes. The test compares the replica's hello with its own, byte for byte. | Yes. The frames and assertions are the same. |
| `Relay.is_path_up` (545a728) | | Yes. It starts set, so the earlier tests see the same relay. |

## Fifth review of changed checks

| Change | As strict? |
|---|---|
| The budget probe counts competing charges (903c337) | **No**, and fixed: see [simulator.md](simulator.md). |
| `test_mutated_bodies_get_no_server_error` creates its own analyst | The same mutations. It no longer depends on the order of its cases. See [the sixth review](#sixth-review-of-changed-checks). |
| The branch `charge repaired` has its own test | One swarm seed in 110 reaches it, before and after the change of election timing that removed it from the first 150. Those seeds still run, with every other branch required. See [the sixth review](#sixth-review-of-changed-checks). |

## The fourth check

Since 0.2.0, the records database, the site ledger, elections, hand-over, assembly, batching, the parser,
the scan kernel and the site restore changed. A model that wrote none of that listed the promises again
from the design, the README, the changelog and `docs/`, except the tutorial and the performance figures.
The recorder lacked these:

| Promise or path | Now | Shown to fail by |
|---|---|---|
| A scan is exact. Noise hid errors of up to 57 rows, and each store was one block of one segment. | 5% of sessions spend rho = 100 per statistic, so that a count's noise bound is 0.5, and filter on the sort column. Sites 1, 21 and 41 have 140,000 more rows. | A sort index with counts off by 2 in one span: 71 violations. A doctored count. |
| Variances, which no session requested | In those sessions; the pooled estimate is recomputed. | A doctored estimate |
| Case, spacing and quoted names change no identity. A large body with a syntax error gets 400. | Four respellings; `invalid_requests_are_rejected` | A doctored record |
| Every replica's answer reflects what was committed, and a saved release is free. | `estimates_find_saved_releases` | A doctored record |
| A group's replicas hold the same records, and a lookup finds each. The third check compared them with a script. | `tests.faults.disks`; `replicas_hold_equal_records` | A Bloom filter built from half of its keys: 219 failed lookups on one disk. Two doctored records. |
| Retirement erases a store on every replica, and a lost store is copied back. | `stores_match_snapshots` | Erasure disabled: 9 violations. Two doctored records. |
| Batched calls and assemblies give the same results. | Bursts of 120 requests | No new check |

A Bloom filter that is never updated did not reach the checker: site replicas exited with an exception,
and the run was interrupted after 4 minutes. Ledgers are now sampled in worker processes, and the longest
pause in the load of a 40-site run on separate machines was 2 s, against 16 s in run W.

Still outside the record: schema changes, a second dataset, quorum overrides, replica replacement, upgrades,
period caps, margins, certificates, the TLS key's usage limit, catalogue searches, the rules of rate limits
and overload, loading from CSV and SQL, the console, and every stated time or size. Only the AVX-512 kernel
ran, on at most 605,000 rows. Relays and assembly on followers need 64 sites, and did not run.

### Runs of the fourth check

Three coordinator machines of 4 cores and 12 site machines of 2, with a group's replicas on three of them.
AA to AC shared those machines and their faults for 500 s. Each had its own recorder machine, from which two
more sites joined. In AA and AB those two got drift and all 16 kinds of `--faults`, so the site restores are
theirs. AC had only rotations. Every machine ran one build of the commit, with equal hashes of the C modules.

| Faults | Content |
|---|---|
| Power | 9 losses, 6 of them with the witness: one machine twice, 10 whole sites twice, all coordinators 3 times, all 15 machines twice. One was behind a partition, and one on disks of 1,000 operations a second. |
| Processes | SIGKILL of 313 leaders, SIGSTOP of 136 and SIGTERM of 3; pauses of one machine and of 10 whole sites; empty disks on two coordinator machines and two site machines |
| Network | 12 partitions, 5 of them one-way. For 210 s: round trips of 40, 90 and 160 ms to 30 sites, 80 ms inside the other 10 and 40 ms between coordinators, with 0.5 to 2% loss, reordering and duplicates |

| | Commit | Sites, seed, sessions a second | Roster changes; publications; site restores | Calls | Documents | Result |
|---|---|---|---|---|---|---|
| AA | **24ebd70** | 40, 4001, 20; a checkpoint requested on every replica each 0.5 s | 29; 182; 8 | 36,494 | 5,142 | Held |
| AB | **24ebd70** | 40, 4002, 8; large stores of 600,000 rows | 40; 190; 8 | 9,849 | 2,210 | Held |
| AC | **24ebd70** | 40, 4003, 10; then a restore of the coordinator's backup | 1; 358; 0 | 11,582 | 4,555 | Held. All 4,424 lost releases were identical and free. The repair took 172 s and the requests 67 s. |
| AD | **24ebd70** | 3, on one machine, 7011 to 7017, 30; 345 faults | | 38,396 | 12,529 | All 7 held |
| AE | From 3a5073c to afb9b0f | 3, on one machine, 7001 to 7007 and 7010, 30 or 90; 342 faults | | 48,427 | 16,417 | All 8 held |
| AF | Between those two | Rehearsals on loopback addresses of one machine: 4, 4, 4, 40 and 12 sites, 7101 to 7105 | | 12,033 | 4,238 | **The 3 with drift failed one check**: see below. The 2 with a coordinator restore held. |

Three runs each of AD and AE had thresholds lowered, so that checkpoints, key indexing, compaction and
batches ran all the time. Seed 7011 had 23 site restores. AA to AC were started once, and took 21.4 core-hours.

The coordinators of AB and AC ran with wrappers that count calls of three functions; those of AA ran unmodified.

| Path | Count |
|---|---|
| Assemblies in the leader's process: on the event loop; on threads | 2,050; 43 |
| Worker jobs: of one document; of several | 1,838; 3,545 |
| Batches of calls, with an interval of up to 60 ms; of more | 1,356; 465 |
| Documents with noise below one row, in AA to AC | 593 |

Afterwards the 387 disks of AA to AC, with 16,630 to 72,801 records each, agreed within every group, and so
did the three restored coordinators. Every replica on the 15 machines had key pages, and in AA at least
14,540 keys in the B-trees. All 390 logs were searched: their 7 tracebacks are exits on an injected full disk.

The site machines were nearly saturated, and took up to 14.5 s to start their 30 replicas. So these runs give no
failover times. The longest gaps between new releases were 33, 19 and 22 s, each after a power loss of whole
sites or a kill of the leaders. AA also published only 35 releases during one period of 75 s, with leader
kills, two power losses, three site restores and three drops. It then recovered.

| Finding | Found by | Outcome |
|---|---|---|
| The `client.toml` of `cluster init --hosts` had an absolute `ca_file`, so it failed in a copy at another path. | The first start of AF, which failed before any load | Fixed (0c4c669) |
| `data_drift` outlasts the restore of the files if several hosts read them, since each must clear its own report. `refusals_have_a_cause` allows 0.5 s, and flagged 60 calls; at 40 sites, refusals lasted up to 2.3 s. With one host down, a separate test was still refused after 8 s, until the snapshot was published again. | AF, where every loopback host sees the sources | Fixed (17ab14f): before it votes, the leader has each such host check again. Those seeds then passed the unchanged check (run AG). A host that is down stays drifted, which is a documented limit. |
| A coordinator logs "does not serve; after a rollback" for 1 s at a site's first start, as in run F. By the code, the site reports before its key check value is applied. | Logs of AA to AC, 8 times | Open |
| A restarted replica warns that a store is missing, although it was retired just before the crash. Probably its state predates the retirement until the log is applied again. | Logs of AB, 10 times | Open. No retired store was copied back. |

### Repeat after the drift fix

A model that wrote neither the fix nor the checks repeated the runs on **17ab14f**, each once. `tests/faults`
is the same as at 24ebd70. On all 18 machines, the Python files and C modules had the hash of one build.
**These runs do not cover a5bb56e**, which changed the fix afterwards. A review had found that a peer on a hung
file system was polled for ever, and that a report could be compared with an outdated state. The author ran
a5bb56e in the setup of AF, at 4 and 40 sites (seeds 7121 and 7124, 23 drifts), and both runs held. One finding
remains: a request can share a check that began just before it.

| | Repeats | Sites, seeds | Roster changes; publications; site restores | Calls | Documents | Result |
|---|---|---|---|---|---|---|
| AG | AF, without its 12 sites | 4, 4, 4 and 40; 7101 to 7104 | | 8,589 | 3,766 | All 4 held, with 36 drifts and 503 `data_drift` refusals. |
| AH | AA | 40, 4011 | 33; 175; 7 | 26,776 | 4,561 | Held |
| AI | AB | 40, 4012 | 33; 181; 8 | 9,102 | 2,007 | Held |
| AJ | AC | 40, 4013 | 1; 333; 0 | 11,237 | 4,271 | Held. All 4,006 lost releases were identical and free. The repair took 170 s and the requests 71 s. |

The schedule of AA to AC had not been saved, so it was rebuilt from their logs and the table of faults above.
The kinds and counts of faults are the same, and so are the targets and, within seconds, the times of power
losses, signals and empty disks. The sides of partitions, the pauses and each link's loss are approximations.
SIGKILL hit 314 leaders, SIGSTOP 136 and SIGTERM 4. AH to AJ took 22.1 core-hours.

The 387 disks, with 14,748 to 63,279 records each, agreed within every group, and so did the three restored
coordinators. The 7 tracebacks in the 390 logs are exits on an injected full disk. The longest gaps between
new releases were 29, 20 and 24 s; the site machines were again nearly saturated.

AH and AI inject drift only at sites on one host, which do not run the fix. So one more site ran without load
on three machines, each with its own copy of the source. In 20 of 20 rounds, all three reported a change, a
request was refused, and a request 0.1 s after the restore succeeded. No run had drift on several hosts
together with partitions or delay. `refusals_have_a_cause` makes no exception for a drifted host that is
down, so the setup of AG can still fail on that documented limit.

| Finding | Found by | Outcome |
|---|---|---|
| A coordinator logs that its ledger "lacks charges", and advises a repair, without any rollback. Each time it was a partitioned leader whose successor had just been elected: `coordinator/health.py` compares its outdated ledger with the sites' reports. | Logs of AH to AJ, once each, for 1, 38 and 24 sites | Open. It ended within 1.1 s, and the ledgers agreed. |
| The two open log messages above recurred: "does not serve" 4 times at a first start, and a missing store 23 times on site machines whose disks were never emptied. | Logs of AH to AJ | Open. The 23 were not traced to retirements; every replica ended with exactly the expected stores. |

## Sixth review of changed checks

Each by a model that did not write the change. The first five rows are from the review of record storage.

| Change | As strict? |
|---|---|
| `charge repaired` is searched for in 1,500 seeds (699e979) | **No**, and reverted (aff67cc). The old check was not wrong: seed 105 repairs a charge at 3a5073c. The search accepted a tenth of the rate. |
| The budget probe counts only the charges before its first refusal (8ef9f1d) | Stricter. The old check was wrong. It still requires the exact count, and timing, workload and seeds are unchanged. |
| `test_mutated_bodies_get_no_server_error` creates its analyst (baf6aec); `test_audit.py` alters blocks | Yes. The seed, mutations, tampering and assertions are the same. |
| Tests deleted from `test_host.py` and `test_overlay.py` | They covered removed features. `test_records.py` now fails if the key filter is not updated or not cleared. |
| `test_records.py` for database version 4 | Stricter, except that one threshold counted some keys twice. That is restored (aff67cc). |
| That revert and that threshold (aff67cc) | Stricter. The first 150 seeds must reach the branch again. |
| The upgrade test accepts a worker's `ImportError` (de3fce0) | **Weaker by that one traceback**, and the old check was wrong: it required an atomic installation, which nothing promises. Each exemption needs an import error, and the exit of a process that existed at the installation, within 1.5 s. Timing, workload and the checks of the promises are unchanged. **Reverted**, since it was not as strict; the failure is [open](upgrades.md#open-a-worker-that-starts-during-an-installation). |
| `test_fuzz.py` builds its own decoder; `rejoin_after_override` is extracted from a test | Yes. The types, parameters and assertions are the same. |
| The restore and recovery fixes (57c1fce, 1114e69, f5dbd0c) | They only add tests. |
| The fourth check's added load and checks (520c11c) | Stricter. Every earlier check, limit, fault, action and doctored record remains. A 400 is accepted only for a call with a syntax error. The 14 earlier kinds of session keep their weights, and are now 90% of sessions; a fifth of rewordings keep the old spelling. Each seed's traffic changes, also in `test_run.py` and the upgrade test. Gaps in the additions: a variance's axes and interval are not checked, and the checks of estimates and syntax errors pass on a record that has none. |
| Ledgers are sampled in worker processes (afb9b0f) | The assertions and the load are the same, but **sampling is slightly weaker**. Twelve sites share one process, so a site without a leader delays the others' samples by up to 5 s, and a brief wrong state can pass unseen. Final ledgers are unaffected. Six runs with 3 sites had 346 to 468 samples before, and six had 423 to 522 after. Not changed. |

## The fifth check

Since 0.3.0, the commit protocol, the choice of leader, drift confirmation, store copies, the API's
processes and quotas were rewritten. A model that wrote none of that code listed the promises again, from the
design, the README, and the pages on guarantees, architecture, replication, the API, networks, clusters,
stewards' limits and the runbook. P1 to P8 had checks. The recorder lacked these:

| Promise or path | Now | Shown to fail by |
|---|---|---|
| A quota is charged at most what the analyst caused at any one site. | The upper bound of `quota_charges` counts distinct draws per site. | A doctored record, and the charges that 0.3.0 made in an upgrade run |
| An analyst without a quota gets the default. The checker trusted every total that the coordinator reported. | One limited analyst has the default quota; `quota_totals` | A doctored record |
| Drift is replicated state, so a failover does not hide it. | `kill_drifted`; see the review below | A doctored record |
| A site blocks an analyst, or requires a purpose. | Two more policies | A doctored record, for the block |
| Deleted and expired tokens fail at every front end. | Two more kinds of revocation | No new check |
| No token works after a coordinator's restore until it is confirmed. | `lost_releases` tries every analyst's token of the run at every replica. It now also requests pooled releases again. | Not shown |
| Slow replicas, cut-off leaders, dead or hung front ends and workers, and new site keys cost no right answer. | `throttle`, `isolate_leaders`, `kill_children`, `pause_children`, `replace_keys` | No new check |
| Drift on machines that have their own copies of a source | `tests.faults.remote` | No new check |
| An upgraded replica applies an old entry as the old version did. | `tests.faults.upgrade_replay` | The first finding below |

Still outside the record: P9, schema changes, a second dataset, quorum overrides, replica replacement, period caps,
margins, the automatic default quota of 1%, the content of `earlier`, certificates and authorities, rate limits
and overload, drift through a directory or a memory mapping, loading, the console, and every stated time or size.

### Runs on one machine

Each ran once, on a busy 32-core machine, while the source was still changing. "Namespaces" is 13 network
namespaces with their own files, as 3 coordinator machines, a recorder and 9 site machines. Those runs had
throttled machines, partitions, drift during partitions, disks replaced in turn, and SIGKILL with the witness
lost in place of power losses. They had no delay and lost no unsynced write.

| | Commit | Sites; seeds | Calls | Documents | Result |
|---|---|---|---|---|---|
| AK | c0ceaf6 | 4 and 8; 9001 and 9002; the earlier checks | 5,328 | 2,138 | Both held |
| AL | Before f878a30, and f878a30 | 4, 4 and 12; 9003 to 9005 | 11,753 | 3,831 | All 3 held |
| AM | c5b8e08 | 6 and 4; 9006 and 9007 | 5,248 | 2,036 | Both held |
| AN | Before f878a30 | Namespaces: 5, 5 and 6; 2001 to 2003 | 4,232 | 1,845 | All 3 held, and so did a coordinator's restore that lost 85 releases. |
| AO | c9688fc | Namespaces: 40 twice; 9101 and 9102 | 4,788 | 1,598 | Both held, and so did a restore that lost 105. Three of 12 disk replacements were skipped, since the status was not healthy in time. |
| AP | c9688fc | Namespaces: 200 of one replica, with throttling, one partition and SIGKILL only; 9103 | 722 | 183 | **One wrong check failed**: see below. |
| AQ | Before c9688fc; c5b8e08 twice | Upgrades from 0.3.0; 9101; 9101, and 9102 with SIGKILL | 2,396 | 678 | **The first failed**: see below. Both later ones held. |

The simulator ran 11,000 new seeds: 2,000 on c0ceaf6, 6,000 on f878a30 and 3,000 on c5b8e08. None broke a promise.

| Finding | Found by | Outcome |
|---|---|---|
| After an upgrade, the coordinator's replicas held different bytes for old refusals. Each applied the log again from its own checkpoint, and a refusal had gained the field `earlier`. | AQ | Fixed in the product. In 178,000 replayed entries, no other kind of record differed. |
| One replayed `budget_exceeded` named its sites in another order than 0.3.0 did. | `upgrade_replay`, seed 1053 | Open. Replicas can then hold different bytes for that refusal, with the same meaning. |
| At 200 sites and rho 100, the check expected a margin near 2, from a continuous sigma of 1. The discrete noise is almost surely 0, so the product's margin of 0 is right. | AP | The check uses the exact variance, and the record passes. The eighth review covers that change. |
| The simulator delivered a timer to a node that had just crashed, and raised. | Seed 22002209 | Fixed in the simulator; the seed passes. |

A wrong guess: the new upper bound on quotas also failed in the first upgrade run. Version 0.3.0 kept one sum,
which counts at every site afterwards, so releases from before an upgrade keep the earlier bound.

### Runs on separate machines

A model that wrote none of the code made these runs on c776264. It listed the promises
afresh from `docs/guarantees.md`, and found each check that the page names in the checker.

| Promise | In the record |
|---|---|
| P1: every site's value or none, and none before all have committed | Complete, signed documents that follow their charges. What the coordinator's operator can see is not recorded. |
| P2: a saved release has the same bytes everywhere | Reads at every coordinator, ledger samples and every replica's disk |
| P3: one draw, whatever the retry or wording | Draws, pooled totals and idempotency keys |
| P4: one charge, no overspending, and free refusals | Ledgers, quotas and each refusal's cause |
| P5: changed source files refuse a new release | Drift at the sites that joined, and on the site machines |
| P6: no partial answer | Every response that is not a document |
| P7: every accepted request ends, and frees its reservations | Final reads and ledgers |
| P8: changes are ordered against releases, and ledgers agree | DuckDB's values, snapshots, rosters, policies and a reconciliation of each site |
| P9: nothing else depends measurably on one row | No; the timing benchmark covers it. |

There were 13 virtual machines of 8 cores, with an MTU of 1,500: 3 coordinator machines, a recorder, and 9 site
machines in zones at round trips of 20, 50 and 80 ms. Each group had 3 replicas, and two more sites joined from the
recorder's machine. Each run was made once. AR and AS ran together for 195 s and shared these faults:

| Seconds | Faults |
|---|---|
| 2 to 30 | A delay of 100 ms, 10% packet loss, a disk at 100 IOPS, busy processors, and 8 throttled machines |
| 33 to 70 | Drift during partitions, at three sites, on one, two and three of a site's machines (AR only) |
| 75 to 91 | A full, a partial and a one-way partition of a coordinator machine, and a zone's partition |
| 95 to 130 | The disks of all 12 machines replaced, one replica of each group at a time; none was skipped |
| 136 to 168 | Power losses that dropped unsynced writes: one machine, a zone, all coordinator machines, and a partitioned zone |

| | Sites; seed; sessions a second | Also | Calls | Documents | Replicas' disks | Result |
|---|---|---|---|---|---|---|
| AR | 40 + 2; 5001; 12 | 20 roster changes, 12 drops, 95 published snapshots and 230 pooled POSTs. At the sites that joined, 21 faults, with 3 restores from a backup, 3 rollbacks and 2 key replacements. | 4,670 | 1,505 | 129 | Held |
| AS | 40 + 2; 5002; 3 | 76 published snapshots and 47 pooled POSTs | 824 | 334 | 129 | Held, and so did a coordinator's restore that lost 102 releases. |
| AT | 200 + 2; 5003; 4 | 7 roster changes, 3 drops, 221 published snapshots, 45 pooled POSTs, and 2 restores of a site from a backup | 982 | 216 | 609 | Held |

AT ran alone, with 70 s of load. It had two throttled machines, a delay of 200 ms, a partition of two machines, and
power losses of one machine, all coordinator machines and a zone. Its 603 remote disks were compared outside the
checker, by the same rules: equal digests in each group, no failed lookup, and the stores of exactly the live snapshots.

**These runs precede 8efafbc**, which fixes an election livelock. None of them detected that bug, and the check was
not repeated on separate machines after the fix. They also omit slices of sealed replies, which need 256 sites, and
everything listed above as outside the record. Sites were restored and rolled back only on the recorder's machine.

The longest intervals without a new document were 9 s in AR, 10 s in AS and 16 s in AT. The three sites that drifted during
partitions are named in 66, 76 and 186 `data_drift` responses. No remaining log has a traceback, but that is weak
evidence: logs are not synced, so the power losses discarded earlier lines on 10 machines in AR and AS.

A wrong estimate: AR was expected to take under 5 minutes, and took 412 s. About 180 s of that was the final
reads and audits, which had been rehearsed only without network delay.

## Seventh review of changed checks

It covers the changes since 0.3.0, except the exceptions for pooled output, and is by a model that wrote none of them.

| Change | As strict? |
|---|---|
| P5 is excused while a source's only reader has a fault. | **No**, and narrowed. Nobody can see a change on a machine that is down, but the excuse also covered a drift that the site had already reported, and a reader that only had a damaged store. Three doctored records cover its limits. |
| A fault extends the time in which `data_drift` has a cause. | **No**, and narrowed. A host that is down stays drifted, but a fault of a replica that cannot read the source counted too. The check also imported its 1 s from the product. |
| The simulator hides a request's columns from admission (86a279f). | **No**, and fixed. Site refusals needed it, but it hid them for every request, so admission never refused a column. Requests of three statistics now show them. |
| A policy can cause a refusal until the coordinator has acknowledged its change (86a279f). | Yes. Admission now applies its own copy, and the steward's command returns only then. |
| The first 150 seeds may get their rare branches from 20 seeds of another preset. | **No**, and reverted; they reach every branch alone. In 2,000 seeds, `charge repaired` counted 42 against 47 in 0.3.0, and `attempt numbers skipped` 103 against 560. |
| Sealed replies are checked per batch. | **Slightly weaker**, and fixed: only a site's latest width was opened. |
| The seeds for a large network always slice the replies (b25277e). | **No**, and fixed. Networks of under 256 sites delegate without slices, so both now run. |
| The pinned seeds 6030229 and 11098299 are gone. | Yes. A seed's history changes with the protocol. Both scenarios are now constructed, on 6 seeds each, and assert that they occurred. |
| `charge repaired` counts distinct reports. | Yes. It is a coverage counter, its test requires the exact count, and the audit still compares the ledgers. |
| The minimum of `quota_charges` is per site (6da03f7). | Yes. The old minimum stated the old rule. The new one counts each snapshot's draw. |
| `upgrade.py` stops the whole network. | Yes for what 0.4.0 promises. Mixed versions are no longer supported, and the comparison of replicas no longer omits any record. The kill and the lost disk hit any replica, usually the leader, instead of always the leader. |
| Planted bugs and recovery rules patch other functions. | Yes. Every earlier bug remains and is found, and `attempt_numbers_not_skipped` has a new preset. |
| Cheating sites and the fuzzer advance 500 ms instead of 200; one test has a second round. | Yes. That is set-up time and a repeated commit, in virtual time. The assertions are the same. |
| Relayed tests wait for the preferred leader, and for the change of leader. | Yes. A follower now forwards calls, so a release no longer implies a hand-over. The old bound was that release's 60 s, which is the new wait's timeout. |
| A cut-off leader steps down within 3.7 s of the cut. | Yes. The old bounds allowed 1.1 s and then 3 s. |
| A failed transfer crashes the successor that was chosen. | Yes. It no longer assumes which one that is. |
| With a paused follower, analysts call only the other replicas (`test_wan.py`). | Yes. The old test was wrong: a call to the paused replica measured the pause. |
| `test_host.py` waits for durability, and has no test of inline syncs. | Yes. Those syncs are removed. |
| `test_bad_input.py` measures the whole process tree. | Stricter |
| The tests of the append interval and of a 0.1.0 worker are deleted. | Their features are removed. |

## Eighth review of changed checks

It is by a model that wrote none of these changes.

| Change | As strict? |
|---|---|
| A count's interval is checked against the exact variance of small discrete Gaussian noise (151cbd3). | Yes. The old check was wrong. Exact 95% margins were computed by convolution for 300 cases, with 1 to 1,000 sites and rho from 0.3 to 200. The old bounds reject 110 of them, and the new bounds none. The accepted range moves down and never widens. Nothing changes for epsilon, or for a variance of 1 or more. |
| A console test waits for an error message's removal before a click (c776264). | Stricter. It adds an assertion and removes none. It no longer clicks while the button moves. |
| `run_load` prints its errors when it fails (c776264). | Yes. The condition is the same. |

## The sixth check

Since 0.4.0, the coordinator's followers call the sites, a site's followers scan, large replies are packed, a native
thread writes the log, and stores have a new layout. A model that wrote none of that code listed P1 to P9 again from
the design and `docs/guarantees.md`. The list equals the [fifth check's](#runs-on-separate-machines), and the checker
has every check that the page names. P9, and what the coordinator's operator can see, are still not in the record.

### Findings

| Finding | Found by | Outcome |
|---|---|---|
| **P4:** an analyst's quota charge from 0.3.0 counted only at the sites in the roster of that analyst's first release after the upgrade. At a site that returned later, it started from 0. Version 0.4.0 has this bug too. Site budgets were not affected. | AW, seed 6025: 315.075 was charged, of at least 315.625 | Fixed in f16ff5f. An account that 0.4.0 already converted cannot be repaired. |
| **P1:** packing returned early for values that overflow, and the coordinator chooses the size. By timing repeated commits at one site, it could have searched for the sum of that site's noisy values before the others committed. | Reading the code; not measured | Fixed in 7434b04 and 3da868d. The fix was not timed here. |
| An earlier snapshot with codes such as `e11.9` or `E11.x` migrates, and its saved and pending releases finish. But after a restore from a backup, publishing the same file under the same id is refused by the new checks of codes. | BD | Open. Whether a new `pattern` lets the old id be published again was not tested. |
| `lost_releases` raised if the backup held an earlier refusal of a release that was published after it. | AV | The check was wrong. It counts that release as lost, and still requires the same bytes and no charge when it is requested again. |

### Runs while the source was changing

Each ran once. AU to AW were on one busy 32-core machine.

| | Source | Setup; seeds | Calls | Documents | Result |
|---|---|---|---|---|---|
| AU | 90070ba, 430a1b9, b10eceb | 4, 4 and 7 sites at 12, 100 and 40 sessions a second, with all 24 faults; 6001 to 6003 | 19,768 | 7,247 | All 3 held |
| AV | 636f0d2 | Two networks of 6 sites on loopback addresses, to rehearse AZ and BA; 6011 and 6012 | 1,834 | 842 | Both held. **The check of the coordinator's restore raised**: see above. |
| AW | 636f0d2 | Upgrades under load from 0.3.0 and 0.4.0, with SIGTERM and SIGKILL; 6023 to 6026 | 2,733 | 986 | 3 held. **Seed 6025 violated P4.** It held on 20ca9ef, after the fix, but a seed does not fix the timing of roster changes. |
| AX | bdb85ba | As AZ to BB | 0 | 0 | **No result.** A coordinator machine was lost before the first start, so no leader was elected. |
| AY | 1dfab36 | As AZ to BB | | | **No result.** The set-up had not synced its copies of the configuration, so the power losses emptied them and replicas could not restart. One site machine was also lost. |

The simulator passed 55,000 seeds from 60,000,000, each 1,000 on the newest commit, from 90070ba to e991936.

### Runs before the last fix

All ran once, on **e991936**. AZ to BB ran at the same time, on 43 virtual machines of 8 cores with an MTU of 1,500.
AZ and BA shared 3 coordinator machines, 9 site machines and a recorder's machine. BB had 5 coordinator replicas, on
those 3 machines and 2 more, 27 site machines, and a recorder in the middle zone. The zones were at round trips of 20, 50
and 80 ms from the coordinator. Each site had 3 replicas, and two more sites joined from each recorder's machine.

| Seconds | Faults |
|---|---|
| 2 to 30 | Delays of 100 and 200 ms, 10% packet loss, a disk at 100 IOPS, 2 machines with busy processors, and 14 throttled machines |
| 35 to 70 | Four partitions, which also cut two of BB's coordinator replicas off from sites or from each other. During them, three sites of AZ drifted, on three, one and two of their machines. |
| 75 to 91 | A full, a partial and a one-way partition of a coordinator machine, and a zone's partition |
| 95 to 130 | The disks of all 36 site machines and of 3 coordinator machines replaced, one replica of each group at a time; none was skipped |
| 136 to 172 | Power losses that dropped unsynced writes: one machine, a zone, all coordinator machines, and a partitioned zone |

| | Sites; seed; sessions a second | Also | Calls | Documents | Replicas' disks | Result |
|---|---|---|---|---|---|---|
| AZ | 40 + 2; 6101; 14 | 16 roster changes, 10 drops, 92 publications and 212 pooled POSTs. At the sites that joined, all 24 faults, with a restore from a backup, a rollback and a key replacement. | 4,712 | 1,623 | 129 | Held |
| BA | 40 + 2; 6102; 3 | 74 publications and 44 pooled POSTs | 845 | 298 | 129 | Held, and so did a coordinator's restore that lost 81 releases. |
| BB | 260 + 2; 6103; 6 | 7 roster changes, 4 drops, 315 publications and 83 pooled POSTs. At the sites that joined, drift, 4 restores from a backup and 3 rollbacks. | 3,821 | 543 | 791 | Held |

BB is the first run with enough sites for slices: from two active attempts on, it has three. Nothing counts sliced
rounds, but all five coordinator replicas assembled documents after their last restart, 24 to 93 each.

The longest intervals without a new document were 11 s, 7 s and 23 s. The last was during a site's restore from a backup.
The three sites that drifted during partitions are named in 248, 67 and 49 `data_drift` responses. The logs were kept
on another file system, so the power losses discarded none. Their only traceback is the exit on the injected full disk.

| | On one machine | Result |
|---|---|---|
| BC | `tests.faults.upgrade` from 0.3.0 and 0.4.0, each with SIGTERM and SIGKILL; seeds 6203 to 6206; 1 to 3 releases pending at the stop | All 4 held: 3,024 calls and 1,206 documents |
| BD | The changelog's steps, with each version's own commands, from 0.3.0 with 3 pending releases and from 0.4.0 with 5. Then one site was restored from the old version's backup. | Every document and budget equalled those of a copy that stayed on the old version. That also held with a row of 3,000 codes. With the codes `e11.9` and `E11.x`, **publishing after the restore failed**: see above. |
| BE | `tests/compatibility`: clusters stored by 0.1.0 to 0.4.0, old stores and open attempts | 17 tests passed |
| BF | `tests.faults.upgrade_replay`, 150 seeds each of 0.3.0 and 0.4.0 | No record differed in 30,042 entries. |
| BG | The `stickystats` commands and the Python code of 0.3.0's README and tutorial, unchanged; not their `make` and `pip` lines | All ran, and the study cost the stated rho 0.00926. |
| BH | `tests.faults.run` with 4 and 3 sites at 100 and 200 sessions a second; seeds 6004 and 6005 | Both held: 24,663 calls and 8,508 documents |

The simulator passed all 61,000 new seeds from 61,000,000 on e991936, in 12 processes: 45,000 default seeds, and 1,000
of each of 16 presets. That is far short of 1,000,000. Those seeds have no packed reply, so 4,000 more from 62,000,000
ran with packed queries, half with overflows, and passed. They ran on fa9a1de, whose source differs only in comments.

### Repeat on the final source

A review then found that a follower kept the replies of abandoned rounds, which no run had detected. These runs are
on its fix, **5cac5f9**. Each ran once. BI to BK have the machines, seeds, rates and faults of AZ to BB.

| | Repeats | Roster changes; publications; pooled POSTs | Calls | Documents | Replicas' disks | Result |
|---|---|---|---|---|---|---|
| BI | AZ | 16; 93; 348 | 5,428 | 2,098 | 129 | Held |
| BJ | BA | 1; 74; 64 | 856 | 329 | 129 | Held, and so did a coordinator's restore that lost 84 releases. |
| BK | BB | 9; 305; 68 | 4,888 | 494 | 791 | Held |
| BL | BC, with seeds 6303 to 6306 | | 2,770 | 1,104 | 48 | All 4 held |

BD with ordinary codes, BE (18 tests), BF (29,776 entries) and BG also passed again. BH and the seeds with packed
replies were not repeated. The simulator passed 91,000 new seeds from 63,000,000: 75,000 default seeds, and 1,000
of each of 16 presets. The only traceback in the logs of BI to BK is again the injected full disk.

The longest intervals without a new document were 11 s, 9 s and **47 s**. The last spans three power losses, the end of
two site restores, and a site's reboot that ended 1 s before it did. Within it, BK's coordinator went from term 11 to
term 16 in about 5 s, with a backlog and no fault on its machines. Followers found two of those leaders slow.
That costs time and breaks no promise. Its cause is open.

Not covered: everything that the fifth check lists as outside the record, more than 262 sites, and upgrades on separate
machines. Sites were restored and rolled back only on the recorders' machines. No run on real processes counted the
scans of a site's followers, which need over 500 statistics a second; the simulator forces them in two seeds of three.

### Changed checks

A model that wrote none of the first six changes reviewed them.

| Change | As strict? |
|---|---|
| The simulator's model expects packed replies, and parts of a seal. | Yes. It uses the product's encoder for the expected bytes, but documents are still compared with the model's own values. |
| `charge repaired` is no longer required of the first 150 seeds, and has a test of 60 `coordinator_restores` seeds (f30c596). | **Slightly weaker** as a coverage test, and not changed. The default seeds still reach the branch: 7 to 40 times in each of 36 sweeps of 1,000, against 21 per 1,000 in 0.4.0. |
| The simulator turns `InvalidReply` into a failed assembly. | Yes. It does so only for the zeros of an overflow, and raises otherwise. |
| WAN tests expect three copies of a call instead of two. | Yes. The counts are exact, and the bounds on waits are unchanged. |
| With a paused collector, analysts call only the other replicas. | Yes. A call to the paused replica would measure the pause. |
| The planted bug `reply_width_depends_on_values` appends a byte. | Yes. Replies no longer have widths, and a difference of one byte is harder to detect. |
| `tests.faults.upgrade` also starts from 0.4.0, without the quota bounds for 0.3.0. The final audits use up to 32 processes. | The checker's own changes. They remove no assertion. |
| `is_lost` accepts an earlier refusal. | The checker's own change. Another model narrowed it after BA: it now also requires a POST that got no document. |

## What a fault run covers

`tests.faults.run` records every call and every steward action, samples the ledgers, and checks
the record. Each value is compared with DuckDB's on the snapshot that its document names. At the end,
each site is reconciled draw by draw, and its audit chain is verified on every replica. A group's
replicas must hold the same records, and the stores of exactly the snapshots that are not retired.
`tests/faults/test_run.py` shows that each check rejects a doctored record.

| Part | Content |
|---|---|
| Analysts, open-loop, through every coordinator | First-time, repeated, reworded, racing, abandoned and cancelled requests; shared draws; idempotency keys; pinned snapshots; tight quotas, explicit and default; heavy releases; pooled releases; bursts; statistics whose noise is below one row; large bodies with syntax errors; estimates; totals views; event cohorts (`--events`); compressed responses; replaced, revoked and expired tokens; the Python client, with its hedged requests |
| Stewards and operator (`--actions`) | Rotation, also of large stores (`--extra-rows`); retirement, withdrawal, drift, policies, changes of t, budgets lowered to what is spent; sites that join, are dropped, replaced and returned, with and without standing approvals |
| Faults (`--faults`), in two groups at once | SIGKILL, SIGTERM, SIGSTOP and reboot, of a replica or a group; a replica that runs for only a small part of the time; killed and paused front ends and workers; leaders cut off in turn; a site cut off from the coordinator; a group's power cut, which loses unsynced writes if run as root; a lost coordinator location; a dead site's drop and return; new site keys; an empty or old data directory; a damaged log, database or store; a full disk; every disk of a site replaced in turn; a source that changes during a partition, or before its machine fails; the loss of one of an entry's two copies; a site's rollback, or its restore from a backup; the coordinator's rollback past a roster change, never during a site's rollback or reboot; 0.5% of site calls failing |
| With `--long-faults`, `--margins` and `--named-cohorts` | The whole directory of the coordinator, of a site or of both, restored from backup files; a group that grows; a proxy that closes its tunnels; margins and the default margin across outages; cohorts that are saved and requested by name |

For a network on other machines, create it with the schema
`src/stickystats/demo/patients.schema.toml` and a budget in `rho`, start it, and inject faults
yourself while this runs. It invites two more sites on its own machine, for drift and `--faults`.

```sh
python -m tests.faults.run --cluster DIR --duration 200
python -m tests.faults.remote --help         # meanwhile, slow the other machines and change their sources
python -m tests.faults.disks --help          # then add the other machines' disks to the record
python -m tests.faults.lost_releases --help  # then restore a coordinator's backup, and recover
```

```sh
python -m tests.faults.site_incidents --sites 40  # a rolling upgrade, and one site's outage, drift and rehearsal
python -m tests.faults.upgrade_replay --help      # an earlier release's logs, applied by this one
python -m tests.simulation --preset upgrades      # the negotiation of versions, under the simulator's faults
```

## Two rollbacks at once

CI never overlapped the coordinator's rollback with a site's, and `restore_both` ran only by request. `roll_back_both` does the same with old disks,
which both groups must detect themselves. `test_double_rollback.py` runs it, in about 35 s. It is a separate run, because the doctored records of
`test_run.py` assume that no release is forgotten.

| Find | Fix |
|---|---|
| [A quota showed more than its total](bugs/bug-epoch-counts-reservation-twice.md). | In the product |
| [A pin of a transitional roster was refused](bugs/bug-transitional-pin-is-refused.md). | In the product |
| The run deadlocked if the lost roster change needed the approval of the site whose steward the fault had locked. | That approval uses the held lock. |
| A release that both sides had lost counted as saved for an estimate, if clients had read only its totals. | The check uses the same set of lost releases as the others. |

Two checks became stricter. A published release may no longer get 404 at any time of a repair. A refusal for a pooled threshold needs a setting
that can have raised it while that admission was open. Any setting since the statistic's first request had sufficed, even a lower one.

The checker still accepts any `cancelled` refusal of the revoked analyst, since the record lacks the times of its revocations.
