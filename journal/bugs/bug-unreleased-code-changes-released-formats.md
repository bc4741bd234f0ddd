# Replicas of 0.7.0 and 0.8.0 could not share a group

**Found by** a model, which compared the types of both versions before the release.

**How it would have shown.** A 0.7.0 replica refused the `Hello` of a 0.8.0 one, and could not decode its statuses,
replies, admissions, aborts or checkpoints. Version 0.8.0 could not read a 0.7.0 checkpoint with a pending request or a
snapshot. It replayed old entries with other records, and its state had another digest. A site's signature over its
settings changed, so a restore would have distrusted them.

**Cause.** The code was written while 0.7.0 was unreleased, so it changed version 7 and rules 2 in place. Its fixtures
named 0.7.0 came from that code too.

**Fix.** Protocol version 8 and rules 3; see [added-fields.md](../added-fields.md). `Status` and `Order` have their
released layouts again. The acceptor of a connection sends its peer list, since only it knows the other end's version.
The fixtures now come from the released commit.

**Wrong guess.** A site that had sent no status since the coordinator started counted as version 7. After a cold start,
that removed `reopened_attempts` from an abort for every site. Its logged version applies instead.

**Tests.** `tests/compatibility/test_released_layouts.py`, `test_released_logs.py` and `test_stored_cluster.py`;
`tests/simulation/test_previous_version.py`; `tests/coordinator/commit/test_version_8.py`;
`tests/faults/test_released_upgrade.py`.
