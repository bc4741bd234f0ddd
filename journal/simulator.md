# The simulator

## Problem

The site and coordinator state machines were written from reasoning alone, and a test on real
processes reaches a few interleavings a minute. The promises need evidence under combinations of
faults that nobody lists by hand, and a failure must be repeatable.

```
python -m tests.simulation --count 100000 --processes 16
python -m tests.simulation --first 41208 --count 1      # replay, with the profile and a traceback
python -m tests.simulation --plant all --count 64       # detection rate of each planted bug
```

A seed replays exactly only on the commit that ran it: any change of message timing gives it another
history. The seeds below name runs of the code before each fix.

## Design

One thread runs the production `Replica`, `Participant` and `Coordinator`, with the real seal, noise,
document assembly and `site restore` logic. A 32-row table replaces the store. Each seed draws its
group sizes (1, 3 or 5), limits, workload and a subset of 18 faults, and perhaps a second dataset, a
schema extension, roster changes, and a rollback of one group, by a backup or by a quorum override.
It then runs a workload under faults, recovery within 30 s (first without the dropped sites, then
with them), a probe in which exactly k of k + 2 requests must succeed, and an audit of all ledgers.

| Choice | Alternative | Why |
|---|---|---|
| The model reads messages between groups, and what stewards and analysts were told | Shadow each log entry | A shadow repeats the product's logic, and its mistakes. The cost: while a steward's change is in progress, the model must accept both the old and the new value. |
| Every budget or quota refusal needs a cause in the true charges | Count successes in a quiet phase only | With "never overspent", it gives "exactly k" under faults too. It detects both admission bugs in the table below. |
| An entry must be in a majority of witnesses when it is first applied | Wait for a crash to lose it | Early acknowledgements show in 50 to 64 of 64 seeds, with no lucky crash. |
| Two composite faults: a deposed leader that meets an emptied follower, and a winner that restarts from an old disk and gets duplicates | Independent random faults only | The nonce and match-index rules need four or five steps in order. Their bugs now show in 59 to 64 of 64 seeds. The rate without them was not measured. |
| Tests search up to 150 seeds of a preset for each planted bug | Record one seed | A recorded seed stops detecting after any change of timing. |
| The blocking restore command is run again from its start after each remote call, with recorded answers | A restore written for the simulator (the first version) | The first version tested itself: it looped on a site that had lost its join, and could not have found bug 3. |

Not simulated: TLS, the HTTP API, stores, new category values, and rollbacks of two groups in one
run. Between a rollback of the coordinator and its repair, refusals need no cause and may keep a
charge, and a snapshot may be stale; budgets are still checked. `Replica.receive` is fuzzed with
malformed messages, messages from outside the group and messages of earlier terms. A member that
lies in the current term is outside the trust model.

## Runs

Seeds 0 to 99,999 took 563 s in 16 processes on a shared 32-core machine. They made 578,123 releases,
792,813 elections, 60,984 state transfers, 16,653 superseded attempts and 14,087 site rollbacks. Two
failed, both from bug 4 below. After its fix, both pass, and so do seeds 100,000 to 109,999 and 2,000
seeds each of the presets `membership` and `restores`. That version had no second dataset, schema
change, override, coordinator rollback or returning site, and lost only 620 unsynced writes, because
a power cut had to follow an interrupted write by chance.

With those added, and a fault that cuts the power inside a log write, seeds 2,000 to 6,999 pass. They
made 31,688 releases, 401 coordinator rollbacks, 280 overrides, 479 returns and 9,605 lost writes. Of
300 seeds, 183 lose a write, and a seed takes 0.13 CPU-seconds on the busy machine.

## Bugs found by the simulator

| | Seeds | Cause | Fix |
|---|---|---|---|
| 1 | 855, 4602, 7812, 10091 | A site committed an attempt, the attempt was superseded, and its successor was refused. The site kept the charge but answered "not charged", so the ledgers disagreed for good. | An attempt inherits the charge of those that it supersedes, and the abort reports it. |
| 2 | 2573 | A lowered total left more reserved than remained. A request that only shared a reserved draw cost "nothing more", was admitted, and was refused by the site although it fitted. | It waits while the account is over-reserved. |
| 3 | 1522 (`restores`) | A site acknowledged an abort and was rolled back. The restore charged that attempt, which was still open, and the refusal was then logged without the charge. | The history omits an attempt whose abort the site has acknowledged as uncharged. |
| 4 | 41208, 63796 | A leader restarted from an old disk in the middle of a state transfer. It was still in its term, so it sent the last chunk, and the follower installed checkpoint 13 over rows of checkpoint 20. Two seeds in 100,000 reached it. | Only the boot that leads the term serves chunks. |
| 5 | 171, 294 | After an override, the returning replica set its discarded entries aside and then required their index of every candidate. If the group lost power before it caught up, nobody could be elected again. | A log with an entry of a later term also qualifies. |
| 6 | 125, 196 (`coordinator_restores`) | A restored coordinator reached the same offer version with other offers, so a site never saw them and a roster change never finished. | A site asks for the offers on each new connection. |
| 7 | 121, 449 (`coordinator_rollback`) | A restored coordinator reused attempt numbers. | [Random gaps](commit-protocol.md#attempt-numbers-after-a-rollback-of-the-coordinator). |
| 8 | 155 (`membership`) | In the new settlement of dropped sites, a second drop overwrote the record that the first site needed, and the coordinator crashed. | The first record stays. |

## Bugs found by reading, while writing the hostile tests

| Cause | Fix |
|---|---|
| A refusal's detail is replicated state with a limit of 8,192 characters, checked only when it is decoded. A long name, or a list of a few hundred sites, made the checkpoint undecodable. | Truncate it when it is raised. |
| One prepare adds up to 4,096 tombstones through `supersedes`, and was accepted at the limit if its floor freed one. | Count pending tombstones, and what the floor really frees. |
| A site answered every duplicate commit in a batch, held 1,024 prepares of any size, and had no limit on the total size of definitions. | Bounds on calls and sealed bytes per flush, on bytes in progress, and on definitions. |
| Each repeated drop notice proposed one abort per prepared attempt. | They share the table of calls in progress. |
| A site could make the coordinator hold 16 MiB per open attempt, and resend every open call once per status. | A size limit on sealed replies, and one call per attempt in the outbox. |
| A site could write events and reported charges to the coordinator's log at line rate. | A token bucket per site: 16 MiB, then 64 KB/s. An event has at most 4 MiB. |
| A rollback between the proposal and the application of an event could hide behind a later position. Never reproduced. | The link records the event's position at once. |

Still open: a hostile coordinator grows a site's audit trail with each refused prepare, and a hostile
site grows the coordinator's archive at the token bucket's rate.

A site that was both rolled back and dropped kept the charge of each attempt in doubt, which exceeded a
lowered total in 2 of 1,000 `membership` seeds, and the audit exempted such a site. It is now refunded
([recovery.md](recovery.md)), and each settlement is checked in both directions. With the refund
disabled, 16 of 100 `dropped_doubts` seeds fail. Removing the exemption showed two cases that no
protocol avoids: a charge that no remaining site can disprove (seed 476), and true charges above a
total that was set while the ledger lacked them (`dropped_doubts`, 2 of 700 in an earlier form).

## Mistakes in the checks

- The steward waited for the event number of whichever replica led. A deposed leader confirmed an
  older number, and two seeds reported a stale snapshot (14544, 15209).
- The steward of a dropped site waited for an acknowledgement for ever.
- The check of a settlement took "not charged" for a refund. After a coordinator rollback, a site that
  has forgotten a closed attempt gives that answer and keeps the charge (seed 706). The audit now reads
  the site's draws; a planted refund of opened values fails 13 of 300 `dropped_doubts` seeds.
- After a rollback, a site can forget its no, and another site's "aborted" is then the only refusal.
  The check blamed that other site.

A review of 4ee602e, by someone who did not write it, found both narrowed exemptions at least as strict
as before, and right. The overspending audit now counts every recorded draw, except at a site that was
rolled back and is still dropped, where nothing changed. Any other site reserved those draws within its
total, or has had its total set above its charges by the final probe. The operator's read can raise
`DamagedState` only for a corrupt record, so it rightly lacks the exception for discarded entries; on the
in-memory disk that requirement cannot fail today. 1,000 default, 600 `dropped_doubts` and 300 `membership`
seeds passed. The first exemption is rarely reached: those seeds kept 3 undecidable charges in the default
run, and none in `dropped_doubts`.

## Planted bugs

Seeds that detect each, of the first 64 of its preset.

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| `budget_freed_before_abort` | 22 | `vote_nonce_not_echoed` | 64 |
| `blocked_request_refused` | 61 | `vote_counted_before_witness` | 54 |
| `abort_after_commit` | 63 | `append_counted_before_witness` | 60 |
| `attempt_not_superseded` | 46 | `own_append_counted_before_witness` | 45 |
| `vote_not_inherited` | 5 | `witness_not_updated` | 64 |
| `total_below_reservations` | 17 | `old_disk_trusted` | 53 |
| `quota_reserved_once` | 6 | `trusted_before_nonce` | 57 |
| `successor_gains_site` | 9 | `seal_key_without_shares` | 64 |
| `dropped_site_not_settled` | 25 | `shares_reused_across_releases` | 64 |
| `attempt_in_doubt_charged` | 7 | `noise_keyed_by_attempt` | 64 |
| `lost_attempt_stays_reserved` | 9 | `refund_skipped` | 40 |
| `attempt_numbers_not_skipped` | 6 | `admission_applied_twice` | 19 |
| `recovering_replica_counted` | 62 | `drift_ignored` | 35 |
| `match_indexes_merged` | 59 | `rollback_ignored` | 14 |
| `vote_nonce_not_stored` | 64 | | |

`quota_reserved_once` showed in 1 of 64 seeds until its preset sent bursts of up to 30 requests. The
commit-and-abort rule is barely reachable with an honest coordinator, so one fault sends both calls.

## More sweeps of 100,000 seeds

| Commit, first seed | Failed | Cause | Fix |
|---|---|---|---|
| cab5219, 1,000,000 | 2 (1066454, 1091171) | A `Resume` that was sent again after a leader change reopened refunded attempts, which the site then charged. | A repeated `Resume` changes nothing. |
| | 1 (1030212) | A coordinator rollback revived uncommitted admissions of a known origin, which took an attempt number of the lost history. | Each submission skips up to 4,095 numbers, which makes that rare. If it happens, the other release's charge is not recorded for this one. |
| | 5 | The simulator itself read a damaged roster: before it had recorded a publication (4; the cause was traced in 3), or as the operator (1). | Both reads |
| 672c3ca, 2,000,000 | 1 (2085468) | A replica that returned after an override answered a read from discarded entries: their index satisfied the barrier. | The barrier also needs an applied entry of the leader's term. |
| 77527db, 3,000,000 | 2 (3009488, 3012059) | After a coordinator rollback, new attempts had numbers that sites had closed, and were refused at no cost. Probably the leader started them before a status told it the sites' last attempt. | If sites refuse only the number, a `Readmit` entry refunds the attempt and the request waits for a new one, at most 4 times per term. A new leader also skips the numbers that sites reported before its election. Rejected: starting no attempt before every status, since numbers are assigned at admission. The checker no longer excuses `site_policy` after another site's rollback. |
| 3a40db7, 5,000,000 (40,000 seeds); d6a9c38, 6,000,000 (60,000 seeds) | 1 (6030229) | The check was wrong. A duplicate of a request whose analyst had given up without an answer arrived 768 ms late, during the budget probe, and took 2 of its 3 counts. The budget was spent exactly. | The probe subtracts what other requests were charged meanwhile, and still requires the exact count. The first fix (`51f1008`) waited for duplicates instead. It was undone, because it changed the test's timing and removed this race from the workload. A review then found that a charge of a refused probe must not count as another request's; it no longer does. A second review found that, after a site rollback, a wrong refusal followed by a competitor's charge passed. Only charges up to the log entry of the probe's first refusal count now. With a competitor added and `blocked_request_refused` planted, 16 of 20 `rollback` seeds fail, against none before. |
| 51f1008, 7,000,000 | 1 (7026600) | A site was rolled back to nothing just as the coordinator logged its join. `site restore` read the view before that entry and an open attempt after it, and stopped with "unknown dataset", having changed nothing. | The comparison reads the views again when it meets an unknown dataset. |
| 80c99f4, 8,000,000 | 1 (8007625) | The check was wrong. Two entries were committed on a majority, but not yet applied, when the backup was taken. The restore and override then dropped one of those two replicas, and the other applied them from its stored commit index. | The checker tests such entries against the majority at the time of the backup, and remembers their term and index. |
| 9628704, 9,000,000 | 0 | | |
| 3a5073c, 10,000,000 | 1 (10026781) | A site voted no, was rolled back and was restored. A coordinator leader that had been paused and deposed then prepared the refused attempts again, got a yes, and committed them there. No value opened, but the site kept two charges that the coordinator lacked. | The restore also brings the ranges of closed attempt numbers, which the site refuses. Rejected: restoring only the floor, which misses attempts that closed above an open one; and refusing older coordinator terms, which a rollback of the coordinator repeats. |
| 8fe0c3b, 11,000,000 | 1 (11001395) | After a quorum override, a replica with discarded entries started over and caught up. A second damage combined the discarded commit index, which was still on its disk, with the new term. No log met that requirement, and with every replica recovering, the group halted. | A committed entry of a later term clears the required index, and an index that remains keeps its own term. |
| | 1 (11098299) | As in 10026781, but the commit reached the site before its rollback was noticed. The site cannot prevent that charge, and the restore left the ledgers different. | The restore reports such charges to the coordinator. It also closes attempts that are already prepared, a gap that a review of the first fix found. |
| f5dbd0c, 12,000,000; 17ab14f, 13,000,000 | 0; 0 | | |
