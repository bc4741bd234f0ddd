# Two histories

## Problem

A restore, a quorum override or old copies of every disk fork a group's log, and a disk of the other branch can return.
Version 0.8.0 selected a branch by itself, from support levels, quorum proofs, deferred copies and clock terms. Each fix
caused another bug, and four rows of known issues remained, two of which lost data. The cause is
[one observation](bugs/bug-abandoned-override-has-a-majority.md): an abandoned override leaves the same disks and
witnesses as a kept one, so no rule can select correctly.

## The rule

Raft never discards an entry that its replica knows to be committed. `consensus/history.py` has two checks, and the follower a third:

1. A pre-vote, a vote, an append and a request for a chunk name the sender's last committed entry. A receiver whose
   own commits contradict it drops the message with its term, and reports the conflict.
2. A candidate counts a vote only if it has the voter's last committed entry.
3. A follower refuses an append that would replace a committed entry.

No state records that a replica has stopped. It has no leader because its peers ignore it, so a restart changes nothing.
`cluster resync` leaves it like an empty disk. It forgets the term, which may be an abandoned override's, and the required
index, which would refuse the shorter log of the kept history.

## Options

| Option | Result |
|---|---|
| The first leader after a restore or an override logs a history id, its parent and the fork's index (the plan) | Not built. Old copies of every disk are neither, and repeat terms: `test_disk_with_the_terms_of_the_group_stops` refutes it. The first leader after an override can also be a replica that was not overridden, which would have to infer it from the term. |
| **Every leader's boot entry starts a history** | Chosen. The nonce is the id, the previous boot the parent, and the entry's index the fork. Logs have these entries already, and checkpoints list them since 0.8.0, so no format changes. |
| Send the list of boots with each vote | Not built: up to about 13 KB per message, on the path of a failover. One entry suffices, since the replica with the higher commit index can check the other's. |
| Stop only an untrusted replica | A bypassed replica keeps its witness, and is trusted. Trust says nothing about the branch. |
| Keep the clock term after a restore | Deleted. The restore puts an id into its checkpoint, derived from the backup so that separate machines agree. An old disk can no longer undo a restore by winning its first election. |
| A replica that predates the checkpoint's 1,024 terms copies the leader by itself, as before | Rejected: it would be the only way to discard a committed entry. It needs a resync. |

Three details came from reading the rule against the code:

- **A disk learns of a commit late.** A site's follower got the commit index only with a heartbeat. So it could store the
  first confirmed command after a fork, and still look like a disk from before it. The term's first commit now travels
  with the next append.
- **An uncommitted tail can have the group's terms.** The follower then drops that whole term, since a cold start's
  command precedes the boot entry that would tell the two apart.
- **Checkpoints of protocol version 7 list no boots.** New nonces have a fixed prefix, so "no boot is known" contradicts
  any boot of 0.9.0. Comparing the checkpoints' latest nonces was rejected: a restart between two replicas' checkpoints
  would halt an ordinary upgrade.

## Earlier failures

| Failure | Cause | Now |
|---|---|---|
| Seed 84090314 (`coordinator_twice_drops`): "the new leader lacks the applied index 20" | An overridden replica rebooted and was overridden again, which put its term 1 s ahead of the clock. The next override, 0.5 s later, had a lower term. The bypassed replica returned trusted, deposed the leader and won. | Excluded. It has committed other entries, so its term reaches nobody and no vote counts: `test_bypassed_replica_stops_after_an_override_soon_after_the_previous_one`. |
| [A halt after an override and a reboot](bugs/bug-override-then-reboot-halts-group.md) | The bypassed replica waited for a commit that needed it. | If the override lost a committed entry, the halt is specified: both sides report it, and one resync ends it. Otherwise the replica catches up. |
| A prefix of both histories, or a trusted abandoned disk, replaced confirmed changes | Support level 1 | Excluded |
| An abandoned override's term suspended tokens | A term spread before any history was compared. | Excluded once both sides have committed since the fork |

## What remains

A lost disk of protocol version 7 that is shorter than the group's log at the upgrade, and has its terms, diverges until
the comparison of states stops it. It wins no election. `test_shorter_lost_history_without_a_lineage_stops` is the
expected failure.

## Simulation

`tests.consensus.history_simulation` forks a group three times under the usual faults, and returns disks of any branch, with
or without their witnesses. It follows each replica's state through a tree of digests that uses none of the product's ids.

Three of the first 5,900 seeds failed, none by a discarded entry. After these corrections, 2,000 new seeds passed, with
6,000 forks, 8,353 returned disks and 7,881 resyncs.

| Seed | Cause |
|---|---|
| 1345 | The simulation did not repeat a proposal that a transfer of the leadership had dropped. |
| 11331 | A lost disk had set its files aside after damage. It had no entry to compare, but its required index refused the kept history, and the rebooted group halted without reporting a conflict. That halt remains. The runbook and the simulated operator empty such a disk. |
| 20513 | The simulation took a lost disk for current, because it followed a leader of its own term for one round trip. |

| Removed check | Seeds of 40 that detect it |
|---|---|
| The sender's last commit (1) | 16 |
| The comparison of boot ids | 12 |
| The voter's last commit (2) | 0. It needs a lost disk with only uncommitted entries: `test_longer_log_without_the_commits_of_its_voters_wins_no_election`. |
| The restore's id | 0, since the simulated restore edits no state: `test_old_disk_in_the_first_election_does_not_undo_the_restore`. |

On processes, `cluster resync` listed one of two lost charges, because the killed leader had not stored its last commit.
The runbook says so. A sync for the commit index alone would close that, at one more sync per idle period, and was not built.
