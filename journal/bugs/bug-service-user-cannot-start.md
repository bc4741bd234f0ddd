# Replicas of the service user could not start after another user's command

**Found by** an independent tester (a model), with the user and the mounts of the systemd unit.

| How it showed | Cause | Fix |
|---|---|---|
| After `sudo stickystats certificates revoke`, no replica started. | The new files belonged to root, with mode 0600. | What root writes in a group's directory gets that directory's owner. |
| A group that had been tried with `cluster up` did not start after `chown`. | Its witnesses in `/dev/shm` belonged to the first user. | A replica that owns its `node.toml` writes a new witness path there, and recovers as after a reboot. |

**Rejected.** One witness per user: the first user's would stay valid for an old copy of the disk.

**Tests.** `tests/cluster/test_service_user.py`, which needs root.
