# Cluster commands omitted a group whose directory could not be read

**Found by** a reviewer (a model).

**How it showed.** `cluster status`, `down` and `reconcile` skipped that group without a message.

**Cause.** `glob` reports a directory that it cannot list as empty.

**Fix.** `cluster/discovery.py` raises the error. It still skips an unreadable `lost+found`, and an unreadable subdirectory
of a group in which another replica is readable. The first version raised there too, so one failed disk blocked `cluster status`.

**Test.** `tests/cluster/test_unreadable_directories.py`.

**Cost.** While one group's directory is unreadable, commands must name another group's directory instead of the cluster's.
