# Replacements reverted or lacked addresses

**Found by** an independent tester (a model), on running clusters.

| How it showed | Cause | Fix |
|---|---|---|
| After a second `cluster replace`, the replica that had moved first could not start. | The command rewrote and listed an unused copy of its `node.toml`, with the old site and API addresses. | It lists no file of a replica that runs elsewhere, which saves the address itself. If a replica is down and the copy has its old address, the command prints the edit instead. |
| After the coordinator had moved, a site that replaced its three replicas never connected again. | Learned addresses stayed with the replica that learned them. | A site's replicas tell each other. |

A peer's addresses are only further candidates, and are not saved. They have no version, so they could be older than the replica's own.
The first connection to a coordinator replica supplies the current ones. Copying the file in `cluster replace` would not do, since that
command can run where no replica has ever started.

**Tests.** `tests/recovery/test_remote_replicas.py`, `tests/runtime/test_addresses.py`.
