# One disk from before a restore replaced the state of two healthy replicas

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A restored group confirmed a new analyst. One replica then started with its data directory from before the
restore, and won the election in 8 of 10 runs. Both others discarded their state, and the analyst was 404.

**Cause.** A restore continued from the backup's term, so terms and indexes were reused, and the old disk's log looked more
recent. A follower discarded its state for any leader that contradicted a committed entry.

**Fix.** `consensus/history.py` has both rules.

- The first campaign after a restore takes its term from the clock, as an override does. An old disk then has a lower term than
  every new entry, so Raft's own rules replace it. The state machines see the gap as an override, which repeats what the restore
  has just recorded and changes nothing.
- A trusted replica discards a committed entry only for a leader beyond such a gap. Otherwise it ignores that leader until a later
  term commits. This also covers groups that 0.7.0 restored, and old copies of every disk.

No message or replicated field changed.

**Options that failed on paper.**

- *A term derived from the backup.* Two restores of one backup would share it, and an override after the backup exceeds it.
- *The term in the restored log or checkpoint.* A machine that restores the same file later would then have the most recent log, and
  roll back the running group. Raising only its current term would depose the leader and suspend every token. So the term is raised
  after a pre-vote.
- *An incarnation id in `node.toml` or the revocation list, compared with the data directory.* Machines restore separately, so they
  cannot agree on a random id. A restored copy's list also reaches the original, which would then erase its own disks.

**What remains.** An old disk that takes part in the very first election wins it, if it is newer than the backup. Nothing was
confirmed yet, and it has more data. The restored replicas then discard their edited checkpoint and copy it. After old copies of every
disk, a returning disk with *equal* terms is still found only by the comparison of states.

**Tests.** `tests/consensus/test_history.py`, `tests/recovery/test_disk_from_before_restore.py`.
