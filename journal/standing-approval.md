# Standing approvals and returning rosters

At 40 sites, taking one site out and back needed 79 approvals. It also charged one pooled request three times and one margin
twice, and ended every pinned study. Only the chosen options were built; the others were rejected by reading.

## Who approves

| Option | Verdict |
|---|---|
| The coordinator applies the stewards' setting | A cheating coordinator would shrink the roster to one site. |
| A site pins a roster that omits at most K sites of its newest one | Successive offers then omit any number. |
| **A site counts from the roster that its steward approved manually** | Chosen. `Policy.approved_roster_id` changes only by a steward's command, and is signed like any setting, so a restore recovers it. |

A site pins at most 64 rosters by itself, which bounds the replicated state that a coordinator can add.

## What a return costs

| Option | Verdict |
|---|---|
| The returning roster gets its old id | Ids that a drop has redirected would become live again, and sites unpin by version. |
| **A new id, and a lookup under each earlier roster with equal members and keys** | Chosen. No identity changes. A redirect is not followed, because it leads to fewer sites. |

A margin resolves for the members and the missing sites together, so its cost is the same before, during and after the outage.
In `tests/joining/test_long_outage.py`, the return adds one draw, at the returned site. The document's bytes are fixed while
the list of missing sites can shrink, so that list is a response header.

An old pin needs a network snapshot under the returning roster. The first version copied them all at the activation, in an
entry whose work grew with the history. Now an activation only indexes two rosters. The pin's first new request records
the copy and is canonicalized again, for one more log entry. A roster that version 0.6.0 replaced is not in that index.

## Wrong guesses

Each now has a test. The first two gave a second charge after a rollback of the coordinator.

- "A repair can derive the missing sites again." It cannot if the drop became permanent in the lost entries. The margin then
  resolved for fewer sites. Each decision now carries the member count, as that of a superseded release does.
- "Equal rosters need to be related only at an activation." A rollback can lose both the drop and the return. The first roster
  then stays active, so the repair relates the recovered roster to it.
- "The API can pin the network snapshot on which its lookup found the release." Its replica can lag behind a rotation, and an
  open release can end before the entry applies. In 4 of 400 simulated runs, a request with no pin got `snapshot_retired`. The
  admission now checks the lookup again.
- "A settlement logs a dropped site's charge, so the repair can skip it." If the lost entries had settled the attempt, the
  returned site has forgotten it and reports no charge. One of 400 simulated runs ended with unequal ledgers.
