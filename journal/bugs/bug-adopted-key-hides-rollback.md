# An upgraded network's new signing key hid a rollback and refunded a quota

**Found by** an independent tester (a model), before the release.

**Symptom.** After two returns to old disks, 7 of 10 releases got 404 and no epoch started. After a restore of a backup from 0.7.0, a quota fell from 10 to 0.

**Cause.** A log with the adopted key took true signatures of another history, or of 0.7.0, for forgeries.

**Fix.** The adoption is removed; see [signing-key.md](../signing-key.md).

**Test.** `tests/coordinator/recovery/test_signing_key.py`, and the tester's two scenarios on real processes.

**Cost.** In an upgraded network, [the first token forges signatures](bug-signing-key-derives-from-token.md) as it did under 0.7.0.
