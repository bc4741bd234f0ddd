# Three unreadable files got the wrong message

**Found by.** An independent tester (a model).

**Symptom.** `.CSV.GZ` was an encoding error, a truncated gzip file was not named, and a Latin-1 file
name gave a codec error.

**Cause.** Arrow detects only a lower-case suffix, and the other two errors were not translated.

**Fix.** The first loads, and the others are refused by name.

**Test.** `tests/store/test_misreads.py` and `tests/store/test_source_listing.py`.

**Cost.** None.
