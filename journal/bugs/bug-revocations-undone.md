# Revoked certificates worked again

**Found by** an independent tester (a model). A flipped bit in a stored list readmitted a revoked `admin`.
After a restore, `cluster replace` signed a newer list without the later revocations, and `revoke` missed
certificates issued since the backup. A restored replica whose certificate had been revoked kept its group
from electing a leader.

**Cause.** Stored lists were not verified, a list replaced its predecessor, and revocation needed serial
numbers from a local file.

**Fix.** Stored lists are verified, and a group's lists are merged. A revocation also names the holder and a
time, and covers every older certificate of that holder. A restore replaces all certificates and revokes the
backup's.

**Test.** `tests/recovery/test_certificates.py`, and the test of restored certificates in
`tests/recovery/test_backup.py`.

Revoking everything before the time of the restore was the first idea. Restores on several machines would then
revoke each other, so the list depends on the backup alone.

A second independent tester (a model) found two mistakes in this fix. A restore during an authority's replacement
issued certificates that the other side did not trust yet, so it now keeps the old ones there. A revocation with a
clock far ahead would have covered all later certificates, so such a list is refused.

A third tester broke both repairs. Keeping the old certificates also kept a revoked `admin`, which is now replaced in
every case. Refusing a future time at load dropped valid lists under a clock that was behind, so a stored list is kept,
and only its future times are ignored.
