# An unmounted source counted as deleted

**Found by** an independent tester (a model).

**How it showed.** Releases were served after the export was unmounted and changed, if its path had
a symbolic link or a bind mount. An unmount also ended the drift of a directory whose files had all
been replaced.

**Cause.** `os.path.ismount` ran on the unresolved parents, and misses a bind mount within one file
system. A missing directory always had no new file.

**Fix.** A check takes the mount points from `/proc/self/mounts`, along every link. A mount point
counts as removed only if the table lacks it, so deleting a link is still a deletion. After a
changed mount, a directory keeps its state.

**Test.** `tests/store/test_source_mounts.py`.

**Cost and limits.** While a file is absent, each check reads and sends the mount table. Without
`/proc`, a bind mount is still missed, and deleting a link to another volume makes releases wait.
