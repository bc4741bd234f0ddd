# A trusted disk of an abandoned history made a current replica discard confirmed changes

**Found by** an independent tester (a model), in [an unreleased fix](bug-override-then-reboot-halts-group.md); the second cause while restoring a weakened test.

**Symptom.** B started with a disk of an abandoned override or restore, and C rebooted. C copied B, and the trusted A discarded its entries for that majority.

**Cause.** B was trusted. A witness of 0.7.0 has no anchor, and accepted any later disk. And a restored directory has witnesses of its own.

**Fix.** Without a known boot id, the witness must equal one of the disk's last two states, since it lags by at most one batch. A leader whose directory was
restored, with no override since, reported full support only after a commit. [Every leader now does](bug-abandoned-override-has-a-majority.md).

**Rejected.** Refusing only a gap in terms: it misses a lost history with later ordinary terms. Marking such trust as weaker: it needs a new
acknowledgement, and the next witness write would anchor the wrong disk.

**Tests.** `test_replica_keeps_its_entries_if_*` and `test_witness_without_anchor_*` in `tests/consensus/test_history.py`.

**Cost.** A replica that missed a restore halts its group if a peer reboots before it returns.

**Left.** If no current replica is trusted, any trusted leader wins.
