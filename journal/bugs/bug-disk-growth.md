# Another party can grow a disk without bound

**Found by** reading the code and the journal (a model). **Open, except for `damaged/`.**

**How it shows.** These records cost no budget, and a group [accepts no new release](../full-disks.md) once its disks are full.

| Who | Grows | Limit on the rate |
|---|---|---|
| A cheating coordinator | A site's audit trail, by one event per refused prepare | The calls in progress |
| A cheating site | The coordinator's archive | 64 KB/s |
| An analyst | The coordinator's idempotency keys, and its call records (`coordinator/state/calls.py`, new in 0.6.0) | The analyst's rate limit |

**Cause.** The replicated record map never deletes.

**Why it is not fixed.** For keys and calls, no bound is compatible with the promises. A key keeps its snapshot for
ever (P3), and a copy of a call may arrive after any delay. The client chooses both ids freely, so a coordinator
that distinguishes n used ids from unused ones needs space that grows with n. If it forgets a key, a retry after a
rotation is charged again. If it forgets a call, a [late copy](bug-late-copies-of-a-call.md) is applied. Likewise, an
audit trail that lists every refusal grows with them.

The remaining choice is to stop serving a party that has used its share of the disk. That is possible, but it is a new
feature: a storage quota per party, with commands to see and raise it. It was not attempted.

**Fixed: `damaged/`.** Each damaged database stayed there for ever. A replica that has caught up with its peers now keeps
the newest three, with their logs, and three torn segments. A group of one keeps all, since they may be the only copies.
The cost is that older ones can no longer be examined. The test is
`test_old_set_aside_files_are_deleted_only_after_the_replica_has_caught_up` in `tests/runtime/test_host.py`.

**Tests of the rest.** `tests/integration/test_disk_growth.py`, expected to fail.
