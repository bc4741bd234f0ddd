# An unmounted source counted as deleted

**Found by** an independent tester (a model).

**How it showed.** Releases were served after the export was unmounted and changed, if its path had
a symbolic link or a bind mount. An unmount also ended the drift of a directory whose files had all
been replaced.

**Cause.** `os.path.ismount` ran on the unresolved parents, and misses a bind mount within one file
system. A missing directory always had no new file.

**Fix.** A check takes the mount points from `/proc/self/mountinfo`, along every link. A mount point
counts as removed only if the table lacks it, so deleting a link is still a deletion. After a
changed mount, a directory keeps its state.

The first fix compared sets of paths, and a second tester (a model) unmounted a file system that was
stacked on another. Mounts are now counted. Reading found three more cases, which now fail the check
too: another volume at the same mount point, an unmount after a deletion, and a mount or unmount
between the check of a file and the reading of the table.

**Test.** `tests/store/test_source_mounts.py` and `tests/store/test_absent_sources.py`.

**Cost and limits.** While a file is absent, each check reads and sends the mount table. Without
`/proc`, a bind mount is still missed, and deleting a link to another volume makes releases wait.
Removing a volume for good needs `site unwatch`, even if the files were deleted first.
