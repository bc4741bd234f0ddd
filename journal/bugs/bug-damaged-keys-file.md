# A flipped bit in `site.keys` made one replica diverge

**Found by** an independent tester (a model). That replica alone refused an approved roster, and later
reported 1,000 charged of 3,000.

**Cause.** Applying an approval compared the roster with keys from the local file.

**Fix.** The entry names the keys that its proposer matched, and a replica that lacks them stops instead of
refusing. A start checks the file against every pinned roster. New files have a checksum. A running replica
reports a file that no longer has its keys, and refuses to restart with it.

**Test.** `tests/recovery/test_backup.py`: the tests of a damaged roster key and of a damaged key in a backup.
