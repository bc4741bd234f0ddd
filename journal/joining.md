# Joining, approval, erasure and audit

## Problem

`cluster init` made every site's keys in one place, so no second organisation could take part. The
choices below were made by reasoning unless they have figures. Figures are from one shared 32-core
host, at a load average of 10 to 30.

## How an invitation authenticates

| Option | Against |
|---|---|
| A token, posted to the HTTP API | A second port in the hospital's firewall. The API is plain HTTP on loopback, and its certificate may come from another authority than the one that sites pin. |
| A token on the site port, with client certificates optional | Anyone could then finish a handshake there and reach our frame parser. |
| A client certificate from the coordinator's authority | The group port trusts that authority, so only a name check would keep a guest out of Raft. |
| A client certificate from an authority made for this invitation (chosen) | The invitation is a file, not a short string. |

The coordinator keeps the throwaway authority's certificate and the leaf's hash, so its state and
backups hold no secret. The leaf outlives the invitation on purpose: an expired certificate ends in
a TLS alert, while the state machine can say when the invitation expired.

Keys are synced before they are sent, and redeeming twice with the same keys succeeds. That is all
the retry logic there is.

A hole found while writing it: public keys are in every roster, so the holder of an invitation for a
site that has joined could present them with a new authority, and take over its connection. Such an
invitation is now refused until the site is removed. A second one: a low-order X25519 key passed
`check_roster`, and would have raised in every other site's commit. Both join and approval refuse it.

## What a steward approves

"Approve the current offer" lets the coordinator swap it between the look and the approval. The
command takes a digest instead, computed in the steward's process from the very content that it then
submits. It has all 256 bits, since the coordinator chooses both offers and needs only a collision.
Key fingerprints need second-preimage resistance only, and have 160.

Dataset, roster and schema are separate approvals, so declining a schema does not block a drop.

A dataset starts with an empty roster, and the first real one is a proposal like any other. With
version 1 active from the start, one hospital that never approved would have left the others with
two rosters to pin.

## A dropped site's reservations

The coordinator supersedes the attempts that need a dropped site and never calls it again, so
whatever it had prepared stayed reserved for ever. First idea: abort when the offers no longer list
the dataset. Wrong: a deposed leader's offers can predate the site's addition, and the abort would
hit an attempt that others are committing. Second: abort once the oldest roster version in use is above
every pinned one. That misses a site which pins the roster of its return first. The coordinator now
settles each attempt with the site, which also records a commit made just before the drop
([commit-protocol.md](commit-protocol.md#dropping-a-site)).

## Erasing unfinished uploads

`--retire-previous` left partial uploads for 10 minutes and unbound stores for an hour.

| Option | Against |
|---|---|
| The command tells each replica to delete whatever is unbound | Misses a replica that is down, and destroys another dataset's publication. |
| Each replica sweeps once when it applies the retirement | A lagging replica sweeps a later upload that it has acknowledged, so a majority no longer holds it. |
| Compare file times with the entry's time | Depends on clocks of different machines. |
| A replicated erasure count, recorded with each upload (chosen) | One small synced file per upload. |

An upload with an old count can never be bound, so erasing it is safe on any stale state. A
publication that overlaps a withdrawal fails, which is right: it may hold the withdrawn rows.

## Audit

Replicas return raw pages of at most 256 events or 256 KiB, and the command filters, joins and
verifies. Filtering on the leader would save transfer, but a selective filter would scan without
bound on its event loop.

With 25,000 releases (50,000 events), a page took 3.8 ms (median round trip), `--json` 2.1 s,
`--last 20` 1.2 s, and `--verify` of three replicas 3.0 s. Every query reads the whole chain, so a
million releases would take about 50 s for `--last` (extrapolated). Sequential first-time releases,
in alternating runs of 3 s:

| | p50, ms | p99, ms |
|---|---|---|
| No audit | 14.2, 11.0, 12.0 | 29.0, 19.7, 19.1 |
| `--verify` in a loop | 16.5, 12.2, 16.8 | 36.3, 24.3, 36.7 |

Verifying only the leader would miss a follower's altered disk until it leads, so every replica is
read. The chain is unkeyed, and a key would not help against someone who can read the site's disk.
A complete rewrite is caught only by a position held elsewhere: at the coordinator, or by `--head`.

## OMOP ancestors

Wrong guess: 2,694 persons load in a second. The sample's `concept_ancestor` has 45,529 rows at
separation 0 for the recorded drugs, which gives 13,600 drug codes per person.

| Query | Wall time | User CPU | Peak memory |
|---|---|---|---|
| Remove repeats in SQL (chosen) | 19 s | 33 s | 2,629 MiB |
| Concatenate per-concept lists, and let the load remove repeats | 18 s | 11 s | 3,184 MiB |

Leaving out separation 0 would remove most of the codes, but a count by such an ancestor would then
be 0 with no error, so the recipe keeps them. Both runs exceed the load's default limit of 2,048 MiB.
