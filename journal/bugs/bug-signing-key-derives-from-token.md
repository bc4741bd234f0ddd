# The first administrator's first token gave the coordinator's signing key

**Found by** an independent tester (a model), as a documented limit.

**Symptom.** A site that had seen that token, even after its replacement, could forge a lost position, which starts an epoch, or a
decision, which charges any analyst's quota in a repair.

**Cause.** The key was a hash of the token's hash, the only secret that every replica and backup had.

**Fix.** A secret in a new network's genesis. The bug stays open in an upgraded network, whose logged key hid rollbacks and was removed.
[signing-key.md](../signing-key.md) has that attempt and the options.

**Test.** `tests/coordinator/recovery/test_signing_key.py`, which has the expected failure too.
