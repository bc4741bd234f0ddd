# A hash during one slow write hid a drift

**Found by** an independent tester (a model).

**How it showed.** One `write` call replaced a 100 MB export in place, at the same size, on a busy
processor. Releases were still served in the 10 s after it had returned.

**Cause.** Linux sets the timestamps when a write begins. The replicas saw them, hashed the old
content ahead of the writer, and cached "unchanged" for the final timestamps.

**Fix.** Before a hash, a check calls `lseek` with `SEEK_DATA`, which waits for the inode lock that a
buffered write holds. On XFS the read itself waits. A reader has no such barrier for `O_DIRECT`, so
for 60 s after a replica sees a file rewritten, each check for a vote hashes it again.

**Test.** `tests/store/test_slow_source_writes.py`. Its direct write is simulated.

**Cost and limits.** For a minute after a source is touched, each batch of releases waits for its
hash. A single direct write that lasts longer, or that spans a replica's first check, is found only
by the periodic hash.

**Rejected.** A read lease shows whether any process has the file open for writing, but only the
file's owner may take one. Hashing for every vote would cost about 1 s per GB at every site.
