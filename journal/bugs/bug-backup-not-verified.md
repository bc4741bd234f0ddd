# A backup with a damaged key or an empty ledger replaced a good one

**Found by** an independent tester (a model). One flipped bit in `site.keys`, or a truncated database, went
into the next backup, which reported success.

**Cause.** The keys were never parsed, and an empty or older database is a consistent one.

**Fix.** The finished file is evicted, decrypted and extracted, and the replica's own start-up checks run on
the result, with the committed index as a lower bound. Only then is it renamed. A backup now derives its key
twice and reads the ledger twice. A symbolic link keeps pointing at the replaced file.

**Test.** `tests/recovery/test_backup.py`, which also fails each sync, rename and file read of a backup and a
restore in turn.

The first fix missed that a restore now reads `superseded.json`, so a flipped bit there made a verified backup
unrestorable, as a second independent tester (a model) showed. A damaged file is now ignored, and the verification
runs the restore's own step on the certificates.
