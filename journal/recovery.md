# Recovery and operations

## Problem

Replication covers the loss of a minority. This entry covers the rest: a whole group that is rolled
back or lost, a leaked certificate, a machine that is gone, and seeing any of it. The options were
compared by reasoning; only the chosen ones were built and measured.

## Restoring a site's ledger

The site's leader relays paged queries over its existing connection, and the coordinator's leader
answers after a read barrier. The comparison runs in the steward's command, in a temporary SQLite
file, so no replica holds a history in memory.

- **Definitions, not (id, cost) pairs.** Pairs are about a third of the size (estimate). But a
  coordinator could then have any draw restored as charged at a cost of zero, and ask for it. With
  definitions, the most that it can do is omit history.
- **Open attempts.** The catalogue lacks a release whose values left the site just before the rollback.
  Relying on the resent prepare loses the charge if the release is then refused. Charging every open
  attempt also charges the requests that merely queued while the site was down. The first version charged
  those that the current leader had committed or inherited, so after a failover a queued request that
  was then refused still cost that site. Logging the decision to commit would settle it, at a
  replicated write per release. Asking the other sites during the restore races with a delayed
  commit. Chosen: the site only reserves these attempts, as *in doubt*. If one is refused, the abort
  round shows whether every other site had committed. If not, the seal never opened, and a second
  round refunds the site. A roster's only site has nobody to ask, and keeps the charge. At first so did a
  site that was dropped meanwhile. Now each vote on the successor says whether that site aborted every
  superseded attempt without a commit, the closing entry logs it, and the settlement waits for that
  entry. The charge still stays if no site remains to vote, or if a second drop superseded a successor
  that had been committed: one bit per vote cannot tell the two predecessors apart.
- **Releases in flight.** A site charges first, while the attempt is open at the coordinator. So the
  command reads the coordinator, the site, and the coordinator's additions, and needs no pause.
- **Found on review, after the first tests passed.** A second rollback between the comparison and the
  confirmation resumed the site without the charges that the comparison had seen in place. `Resume`
  now carries the expected totals.

## A restored coordinator

First guess: it needs nothing, since sites enforce their budgets. Wrong. Its history is what a site is
restored from, so a gap there becomes a silent budget rollback at the site's next accident. Each status
now carries the site's charged totals, a leader whose ledger is lower says so, and `reconcile --repair`
sends the definitions from the site's audit trail. The first version of the repair forgot the ledger
position: the coordinator then had the charges, but could not notice that a site had lost them. A run of the
runbook then restored a site and later the coordinator, and the repair did nothing: a restored charge
had only its statistic's id, and no definition to report. A restore now writes the definitions to the
audit trail.

## Backups

| Option | Against |
|---|---|
| Copy the data directory | Log segments are preallocated, so a reader that overtakes the writer sees a hole, which boot treats as damage. |
| A forced checkpoint and SQLite's online backup (chosen) | Must run on a replica's machine. |
| Include the stores | A withdrawn consent could no longer be erased everywhere. |

Encryption is libsodium's Argon2id and secretstream. One AES-GCM message would avoid a dependency, but
ends at 64 GiB and releases plaintext before it is verified.

## Revocation

Serial numbers in the replicated state would need a quorum to take effect, would come back with a
rollback, and could be set by any replica's certificate, including the leaked one. A standard
revocation list, signed by the group's authority and passed on over every connection, has none of
these faults and touches neither state machine. Revoking a holder covers every certificate that it has
had; otherwise a renewal before the revocation would leave the leaked one valid.

## Restarts and the override

Signalling a process and starting another works only on one machine, and fights systemd. A replica
instead replaces its own process image on an authenticated call. The override is an argument of that
one `exec`, so no file is left that a later boot could obey.

Wrong guess, in two tests: that a group without a quorum has no leader. A leader keeps the role for up
to two quorum checks, about 3 s, and the override is refused until it steps down.

## Metrics

A port per replica means 123 more ports for 40 sites, each with its own authentication. One exporter
asks over the group ports instead. The usual process metrics are left out, because a site's memory and
CPU time grow with its row count; so is the round trip of a prepare, which includes the scan.

## Measured

Two sites and a coordinator of three replicas each, on a shared 32-core virtual machine at a load
average of about 50. One run; times are of the whole command.

| | |
|---|---|
| Reconcile one site, 20,001 draws | 1.4 s |
| Restore 20,000 charges | 2.4 s |
| Back up that site | 1.3 s, 7.8 MB |
| Rolling restart of 9 replicas | 7.1 s; 630 releases ran around it, and none failed |
| Idle CPU | 0.35 to 0.56% of a core |
| Idle memory | 60 MB for a site follower, 71 MB for a coordinator, 114 MB for a site leader that has scanned |

## Not done

- If a site and the coordinator both lose the same charges, nothing can notice.
- A group's authority and a site's keys cannot be replaced.
- A new address takes a restart of the other replicas, during which a group of three pauses.

## The units under systemd

One run under Debian 12's systemd, as PID 1 of private namespaces, with a system user: both units
started, a site of three replicas published and answered, the exporter served its metrics, and a second
release succeeded after `systemctl restart` of a site replica and SIGKILL of the coordinator. No test
repeats this; the suite runs only `systemd-analyze verify`.
