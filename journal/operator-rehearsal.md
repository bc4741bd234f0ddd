# Restore rehearsals, site states and growing a group

## A restored copy and its original

A restore revokes the backup's certificates, and the copy's first link delivered that list. So testing a backup
disconnected the running site. Only the chosen option was built; the others were rejected by reading.

| Option | Verdict |
|---|---|
| Check in `backup restore` | The directory can be started later, or elsewhere, and a restore must work offline. |
| The coordinator ignores a list that revokes a connected replica | `certificates revoke` exists to do that, and the copy would still replace the original's connection by name. |
| A restore id in every certificate | Symmetric, but a directory that is restored only to recover `authority.key` could no longer call its group. |
| **A marker; the replica asks before it links** | Chosen. It needs no replicated state. |

- One coordinator replica's answer suffices. A majority would deadlock a backup with outdated addresses.
- A coordinator replica that has just started has no connections, so it refuses the question for 2.5 s, one redial period.
- systemd would retry until the original happened to restart, so the refusal has its own exit status.
- Commands in the copy can reach an original whose certificates were renewed since, so they check too.
- No rule protects an original that is down or cut off. A destroyed original sends the coordinator the same messages, none, and replacing
  it is the purpose of a restore. A longer wait only moves the bound, and a confirmation is what running the restored directory already is.

## Site states

Pause, snapshot and total are in the coordinator's ledger. The site adds what only it knows to its status message. A site
that is one protocol version behind is `serving`, since it answers every older kind of statistic; an alert reports it.
`store_missing` excludes a verification or a copy in progress, whose duration depends on the row count.

The exporter uses a replica's certificate. A read-only certificate would have less privilege, but the exporter runs as the
replica's user, and existing groups have none. conda-forge's `prometheus` has no `promtool`; Debian's does.

## Growing a group

The first guess was that the quorum rule suffices, since an empty replica counts only when all replicas vote. It does
not. With A, B and C growing to five and only A reconfigured, B and C can elect A, which then makes D and E trusted.
{B, C} and {A, D, E} are then disjoint quorums. So replicas now link only if they list the same peers. Joint consensus
would avoid the stop, which is allowed to be short instead.

The link check cannot stop a replica whose old `node.toml` lists only itself, since that replica needs no link. So each data
directory records the largest replica count that it was used with, and a boot with fewer peers is refused.

The command was removed before its release: see [fixed-group-size.md](fixed-group-size.md).
