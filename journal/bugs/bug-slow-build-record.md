# A slow disk made `site erasure` fail after a successful publication

**Found by** an independent tester (a model), who delayed one replica's `fsync` by 5 s.

**Cause.** The deletion of the build's record overtook its write on another thread. The command then removed
the tombstone, and the record named a build that only `--erased-machine` could dismiss.

**Fix.** One thread writes and deletes the records. A deletion that has to wait times out, so the tombstone stays.

**Test.** `tests/site/test_build_records.py`.
