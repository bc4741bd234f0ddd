# A rollback starts a fenced epoch

## The problem

In 0.6.0, a rolled-back coordinator resumed its pending requests while it worked out what its lost log had done with
them. It had five indirect signs: an attempt number in a skipped range, a number above its own, a confirmed event that it
lacked, a commit without logged votes, and a floor above an open attempt. Each came from a bug, and none said what had
happened to one request. So there were also readmissions, provisional requesters, lost rosters, deferred quota and two
bounds on lost charges. The README still had 15 known issues under "Restores".

## The design

Sites store two facts that only the coordinator can sign: its log position, and the decision of each commit.
[architecture.md](../docs/architecture.md#the-coordinator-loses-its-latest-log-entries) has the protocol.

| Question | Options | Choice |
|---|---|---|
| The hash chain | A hash and a record per entry, as at a site. One per leader, with an entry count. | Per leader. Raft orders one leader's entries, and every rollback brings a new leader. Per entry would add 3 records to a release at low load, and hash every document. Not built. |
| The key | A random key in the log. A new key file. A key derived from the genesis. | The genesis. Disks from before the upgrade lack the other two, so they would take every true position for a forgery. The price: a site that has the first administrator's first token can forge both signatures. [Version 0.8.0 ends that](signing-key.md). |
| When a site overwrites its position | At a higher count. At a higher epoch. By compare-and-swap. | Compare-and-swap, across a cold start or an epoch. A new log can outgrow the lost one before the site reports, and two restores of one backup get the same epoch at first. |
| A plain reboot | An epoch. Only a fence. | A fence. An epoch would abort requests at every power failure. Without a fence, a delayed commit could follow a site's report. |
| The error | 503 everywhere. 409 everywhere. | 503 to the POST, and 409 `rolled_back` to a poll. A client repeats whichever call got 503, and a repeated GET starts nothing. |

## Wrong guesses

- **A permanent record of each commit.** A floor makes a site forget an attempt, so the first version (commit 61d6ca8b) kept a
  record per commit, to repeat the vote and the reply. It was unnecessary once the repair ran by itself before a dataset
  opens: a floor passes only an attempt that has ended, and the repair reassembles its document from the audit trails.
- **A sum of lost charges, measured once behind the fence.** It would have replaced the two bounds, and went for the same
  reason before it was built.
- **A retryable error is enough.** The log remembers each call's outcome, so a client's retry got the same aborted release
  for ever. The call is now admitted again. The refusal also released the idempotency key, so a retry after a rotation would
  have drawn again. The key now stays bound, which made its rebinding by the repair unnecessary.
- **A floor refunds the lost attempts soon enough.** The restored log's open attempts hold the floor down, so sites refused
  requests that fit, once the dataset had opened. The simulator found it. A site now aborts unknown attempts when it logs the epoch.
- **A bound key identifies its retry.** A pooled request's definitions include t, so the identical retry got
  `idempotency_conflict` after a steward's change. An aborted key now keeps its snapshot, and is bound again.
- **A counted vote is safe to keep in doubt.** A restored site reserved such an undecided attempt, and charged it when a
  floor passed, even if a rollback had lost the attempt. The leader now asks for that vote again. The price: if the site
  has lost its rows too, the request is refused at no cost, where it used to wait.

## Shared draws

The first release to be published paid for a shared draw, but a repair could only see the first commit. To make those
agree, the second release waited up to 5 s. Now the first decision pays, and each later decision names that analyst.
Charging the quota at the decision would have been simpler, but a decided attempt can still end unpublished, and its
repeat would pay twice. If the named analyst's attempt has ended without a charge, the later one pays, since it has
reserved the draw as well.

## Cost

One site, for one release of one count, counted on the in-memory groups of `tests/support/rollbacks.py`:

| | 0.6.0 | Epoch |
|---|---|---|
| Log entries, in bytes | 322, 53 | 379, 146, and 62 for a position, at most once per status |
| Records, in bytes | 433 | 483 |
| Entries in 33 idle seconds | 0 | 0 |

`python -m benchmarks network --sites 4 --rows 20000:30000 --phases peak --peak-rate 14 --peak-seconds 20 --shapes count
--analysts 20`, alternately, on a shared machine of 32 cores with a load of about 8. The difference is within the noise.

| | p50 in ms | p99 in ms |
|---|---|---|
| 0.6.0 | 34.8, 40.8, 38.0 | 72.6, 80.2, 84.2 |
| Epoch | 38.0, 35.3, 39.2 | 60.4, 99.9, 82.5 |

## Old logs

Entries of 0.6.0 must replay with their first results, so the part of the inference that ran in `apply` remains in
`coordinator/state/legacy/`. An upgrade before the end of a recovery starts an epoch. Version 0.6.0 signed no decision, so
the attempts that were open at its rollback count as decided.

## Size

The goal was 1,000 fewer lines of recovery, and it was missed. The current code lost 700 lines, but the replay of old
entries takes 1,159 more, so the total grew by 459. These are whole files under `src/stickystats/`, by `wc -l`, once the
epoch and the repair were both in place. Paths without a package are in `coordinator/`.

| Part | Files, in either version | 0.6.0 | 0.7.0 |
|---|---|---|---|
| Detection, epoch and payers | `state/{cold_start,rollback,lost_rosters,unrecovered_charges,payers}`, `commit/{shared_draws,signatures}`, `recovery/*.py` | 545 | 588 |
| Repair | `api/lost_releases`, `commit/{*recovery*,first_payers,withheld_schemas}`, `recovery/repair/`, `{protocol,site/commit,steward}/recovery` | 1,588 | 1,625 |
| A site's restore | `commit/history`, `site/state/{restore,settings,policy_update}`, `site/server/history_server`, `steward/{restore,reconciliation}` | 1,323 | 1,327 |
| Drops | `commit/pooled_drain`, `server/resolution`, `state/{redirects,settlement,supersession}`, `state/drops/` | 913 | 392 |
| Ordinary files that held parts of these | `state/{admission,ledger,registry,machine,model,commands}`, `commit/{coordinator,driver}` | 3,693 | 3,430 |
| Current code | | 8,062 | 7,362 |
| Replay and upgrade | `state/upgrade`, `state/legacy/` | 22 | 1,181 |

The fixes of overlapping rollbacks added to that count. At the end of 0.7.0 the first four rows are 672, 1,818,
1,480 and 404 lines, or 4,374 against 4,369 in 0.6.0. With 1,219 lines of replay, the total is 5,593 against 4,391. The goal was stated
against 4,933 lines, whose list of files was not recorded. It is missed by either baseline. `vulture` and a search for
duplicates found nothing to delete in these files.

`coordinator/recovery/` has 1,888 of those lines. An import contract allows two importers: the module that assembles a replica, and
the command that restores a backup. A site's restore is not in that package. It is in `site/` and `steward/`, whose
ordinary code imports it.
