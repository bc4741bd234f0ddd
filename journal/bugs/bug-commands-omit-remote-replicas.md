# Four commands assumed that every replica's directory was local

**Found by** an independent tester (a model), on running clusters.

| How it showed | Fix |
|---|---|
| `cluster replace --site-address` left a coordinator's old address at a site's remote replicas. | It updates them through their group port, and names those that do not answer. |
| A dead replica without a local directory had no `up` series, so no alert fired. | The exporter reports `up` for every member. |
| Status, restarts, invitations, `reset-token` and revoking `admin` failed in a group's directory without any replica's. | The members then come from `group.toml`. |
| `cluster replace` gave a lost replica another one's `listen_host`, and ports derived from a moved replica's. | Only a wildcard `listen_host` is copied. If the inferred site port does not follow the replica's group port, the command asks for the addresses. |

**Tests.** `tests/recovery/test_remote_replicas.py`.

**Rejected.** Inferring the ports from the lost replica's group port alone: that is wrong if this replica was the one that had moved.

**Limit.** Replacing a replica or revoking its certificate still needs one replica's directory, whose settings it copies.
