# A restart soon after a restore counted as an override, or discarded the state

**Found by** an independent tester (a model): the first case on running clusters, the second by reading the code.

**How it showed.** A restored coordinator of one replica was restarted before its first checkpoint, and suspended every token. And if
0.7.0 ran the restored group until such a restart, every replica took its own entries for those of an old disk, and set its files aside.

**Cause.** Each boot from the restored checkpoint began the restore again, although the log had moved on.

**Fix.** A boot records the restore only if the stored commit index is not above the backup's. A campaign takes a clock term only if
the current term follows no gap. A replica without peers never looks for an old disk's entries.

**What remains.** A group of several, which 0.7.0 ran so briefly that no replica stored a later commit index, still sets its files
aside. The log cannot tell that from an old disk's victory.

**Tests.** `test_restart_before_the_first_checkpoint_adds_no_term_gap` and
`test_entries_that_version_0_7_committed_after_a_restore_are_kept` in `tests/consensus/test_history.py`.
