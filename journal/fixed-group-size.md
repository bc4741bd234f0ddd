# A group keeps its size: why `cluster grow` was removed

`cluster grow` took a stopped group from one replica to three, or from three to five. It was never released. An independent tester
(a model) found three bugs in it, two of which gave one site two live groups:

| Bug | Cause |
|---|---|
| [An old directory leads beside the grown group](bugs/bug-old-directory-splits-grown-group.md) | The peer list is in `node.toml`, which rolls back with the disk. |
| [An earlier backup does not revoke the added replicas](bugs/bug-restore-before-grow-leaves-original.md) | A restore knows only the backup's replicas. |
| [The gathered files break `backup create`](bugs/bug-grow-gathered-configs-break-backup.md) | A directory with a `node.toml` counts as a local replica. |

## Options

All were judged by reading; none was built.

| Option | Verdict |
|---|---|
| A file with the largest size so far | This was the guard. It is on the disk that rolls back. |
| A term from the clock, as after [a restore](bugs/bug-old-disk-rolls-back-restored-group.md) | That rule works because the old disk needs a vote from the new group. A replica whose old file lists only itself needs none. |
| The added replicas dial the old ones, and commands compare peer lists | It detects the split only while they can connect, after the old replica has led. |
| Revoke the old certificates at the growth | It stops an old site replica at the coordinator. An old coordinator replica still answers analysts, and a backup from before the growth still needs its own fix. |
| Allow only three to five | Two old directories are a quorum of the old group, beside the other three. Both other bugs remain. |
| **Remove the command** | Chosen. |

Any quorum of the old configuration that is disjoint from one of the new can return from disk images, and it cannot learn of the
growth by itself. With a fixed size, all quorums intersect. A safe design needs a fence outside the group, which is a new feature.

## What remains

Replicas still link only if they list the same peers, since an operator can edit `node.toml`
(`test_replicas_that_list_different_peers_do_not_link`). As in 0.7.0, a group's size is chosen when it is created. The fault run's
`grow` fault went with the command, and so did a site's acceptance of coordinator replicas that its `node.toml` does not name.
