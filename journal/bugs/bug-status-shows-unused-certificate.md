# The status showed a renewed certificate that the replica did not use

**Found by** an independent tester (a model), who copied exactly the files that `certificates renew` listed.

**Symptom.** The expiry warning ended, and `drop-authority` passed its guard. The next restart left the site without a quorum.

**Cause.** The list omitted the key files. A replica whose key does not match takes that for an interrupted renewal, and presents
the certificate in the key file. The status read the other file.

**Fix.** The command lists the keys, and the status reads the certificate that has the replica's key. The guard and the warning
follow from the status.

**Test.** `test_status_shows_the_certificate_in_use_if_a_renewed_key_is_missing`.
