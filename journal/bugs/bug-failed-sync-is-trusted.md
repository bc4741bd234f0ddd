# After a failed sync, a replica trusted pages that were only in the cache

**Found by** an independent tester (a model). A release that was confirmed after a failed `fdatasync` and a
restart was 404 after the next reboot.

**Cause.** Linux marks the pages clean after a failed write-back. The restarted replica read them from the
cache, and appended after a gap that existed only on the disk.

**Fix.** Every start syncs the log segments and the database files and evicts them before reading. Listing the
log no longer hides errors, and clearing the witness truncates it.

**Test.** `tests/runtime/test_segment_files.py`. It models the cache; the reproduction with a preloaded shim
passes too.
