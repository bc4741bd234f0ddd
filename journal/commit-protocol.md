# The commit protocol

## Problem

A release must appear from every site or from none, cost each site once, and finish through any
crash. Two rounds, with the sites' logs as the decision, were fixed at the outset. This entry records
the choices that remained. They were made by reasoning, before any code ran; figures marked
"estimate" are arithmetic, not measurements.

## Where the document is saved

| Option | For | Against |
|---|---|---|
| Beside the log, with its hash in the log (the first plan) | Small log entries | A second replication path. It needs its own trust rule: a replica with an empty disk becomes trusted by holding the log, while it may still lack documents, so "saved on a majority" silently decays. It also costs a second round before publishing. |
| In the `Publish` entry, compressed (chosen) | Majority, recovery and state transfer come from Raft, once. One round. | Every document is written twice, and a large one (estimate: 1 to 2 MB for 20,000 cells at 40 sites) delays the entries behind it. |

The log is compacted at each checkpoint, so the second copy is short-lived.

## Tombstones

A site must remember each finished attempt, or a late prepare would reserve budget that nothing
releases. Keeping them for ever grows without bound. Attempt numbers therefore ascend, and each
prepare carries a floor: the lowest number that is still open for the dataset. A site forgets what
lies below the floor, and refuses any prepare there.

- First idea: the log index as the attempt number. Wrong, because a quorum override can lose entries
  and reuse indexes, which then lie below the sites' floors for as long as the lost history was.
  The number is now `max(previous + 1, time in microseconds)`.
- The floor includes the numbers that an open attempt supersedes. Without that, an unrelated
  prepare could raise the floor first and refund the vote that the successor was to inherit.
- A floor is per dataset. One floor for the network would let a dataset with a dead site pin the
  tombstones of all others.

## When to abort

Aborting on the first no frees reservations sooner. Waiting for every vote was chosen: the refusal is
logged only after all sites acknowledge the abort anyway, and the answer can name every site that
refused.

## Exactly-once admission

Any replica accepts a request and forwards it, and a forwarded proposal can be duplicated. Admission
looks idempotent, since equal requests share an attempt, but it is not: a duplicate that arrives after
the refusal starts a second attempt and charges for a request whose client was told "nothing
charged"; one that arrives after a rotation starts a second release. Submissions therefore carry a
per-process origin and sequence, and the replicated state keeps their outcomes until the origin's own
floor passes them.

## The coordinator's ledger

A row per site and draw is 2 billion rows at the target size. The coordinator stores, per statistic,
the ids of the network snapshots on which it was published: 32 bytes per statistic and release,
whatever the site count. A site has charged a draw if any of those snapshots has its snapshot id.

## Site events

Deltas need gapless delivery and replay. An event is instead the site's whole view (total, policy,
pinned rosters, snapshots), numbered by its ledger sequence, and the coordinator keeps the highest.

## Dropping a site

The successor of a superseded attempt names its predecessors. A site that voted yes on one of them
inherits that vote, whatever happened since, because other sites may already have charged. A site that
did not tombstones them and votes afresh; its no then proves that no predecessor ever committed.

The first version moved a successor to the active roster. If that roster had also *added* a site, the
new site could refuse what the others had committed, and its draws cost more quota than was reserved.

| Option | Against |
|---|---|
| Cap the successor's quota charge | Leaves the refusal, and gives draws away outside any quota. |
| Activate the drop first, then the addition | Not enough: after "add D" and then "drop C", attempts of the first roster are still open and would gain D. An addition would have to drain them, which is an outage. |
| Let a site accept any subset of a pinned roster | The coordinator could shrink a roster without approval. |
| A transitional roster of the sites that stay, approved with the proposal (chosen) | One more approval, when a change adds and drops. |

A successor's sites are now a subset of its predecessor's, so it needs no more budget or quota and
has no new voter. If no site stays, nobody can finish the release, and the request starts afresh.

The dropped site may have committed, or may still receive a delayed commit. Comparing its reported
total with the coordinator's would find the difference but not the draws, and would race with that
commit. The coordinator instead keeps the superseded attempts and sends their aborts whenever the
site connects: an abort is final, and its answer already says whether the site has charged. The site
returns to the roster only after that, since a new floor would erase the answer.

Each acknowledgement also carries the floors. Before, a reservation that a rollback had reopened
stayed until the next prepare, which checks the budget before it raises the floor.

One case remains in which a refused request costs something: a rolled-back site refuses an attempt
that it had accepted. It cannot be made to vote yes, since it may have lost the rows, and since the
coordinator could then pass any request off as accepted. Sites that committed keep the charge, since
their sealed values left. They say so in their answer to the abort, so the ledgers still agree and a
retry is free there.

## Attempt numbers after a rollback of the coordinator

The clock was thought to be enough. With one replica's clock ahead, a restored coordinator's numbers
lay below the sites' floors, or repeated lost ones: in one seed a site committed one release while the
coordinator waited for another. Each status now carries the site's highest number, and a random gap
of up to 2^24 is skipped before a new process acts. Two wrong guesses about where the gap is needed,
each found in 1 to 3 seeds of 1,000: a waiting request gets its number with no submission, and the
number after one site's highest may have reached another site.

## Ledger positions

Only the site itself ever checks its position, so the "signature" is a keyed hash (under 1 µs) and
not Ed25519 (42 µs per reply, by an earlier measurement). A site sends no event until it has
checked the coordinator's position in its current term. Otherwise a rolled-back site whose steward had
made the new chain longer than the lost one would overwrite the evidence.

## Certificate authorities

One network authority at the coordinator would let its operator mint a certificate for any site, join
that site's Raft group and copy its store. Each group has its own authority instead.
