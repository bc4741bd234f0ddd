# One failed read made a replica discard its database and log

**Found by** an independent tester (a model). One EIO in each coordinator replica left all three empty,
although the set-aside files were intact.

**Cause.** SQLite reports a failed read as corruption. The replica took that as proof, wrote a marker, and set
the files aside at the next start without reading them again.

**Fix.** The marker now only requests a full verification, and a failed open is repeated once. A divergence,
which no verification can refute, has its own exception. A replica that has received nothing since it set its
files aside reinstates them once a copy verifies (`runtime/reinstatement.py`), which also repairs groups that
0.5.0 emptied. A restart after a read error now reads the whole database.

**Test.** `tests/runtime/test_host.py`: the tests of one failed read, of intact set-aside files, and of an
outage that outlasts the boot.

Verifying again was the first plan, and is not enough: an outage of a few seconds fails the verification too.
Refusing to set anything aside after an I/O error is no better, since a bad sector then stops every start.
Reinstated files count as an old disk, so no new rule of consensus was needed.
