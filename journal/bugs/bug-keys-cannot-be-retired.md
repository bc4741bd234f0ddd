# Some keys cannot be retired

**Found by** reading the code and the journal (a model). **Open.**

| Problem | Why it remains |
|---|---|
| A leaked noise key, with a snapshot's fingerprint, gives the exact values of published releases. A leaked exchange key unmasks the site's part of published pooled ones. | No fix is possible: the computation needs only the leaked secrets and documents that others already hold. |
| The noise key cannot be replaced for later draws. | On an existing snapshot, a draw that a rollback lost would be computed again with other noise, which breaks P3. A key per snapshot would work. That is a new feature, in the keys file, the log, the bindings and restores, and was not attempted. |
| Replaced private keys stay in the keys file. | Recovering a lost release seals it again under its original roster, with that roster's keys. Deleting them would break P2 after a coordinator's restore. |
| The audit trail's actor is the word of whoever holds `admin.key`. | A proof needs a certificate per steward, which is a new feature. |
| A roster that a coordinator substituted during a site restore by 0.3.0 is still trusted. | That version did not record which rosters came from the coordinator. Only the stewards can tell, by comparing fingerprints. |

**Tests.** `test_limit_key_replacement_keeps_the_noise_key` and `test_repeated_key_replacement_removes_the_first_exchange_key`
in `tests/protocol/test_trust_limits.py`. The second is expected to fail. The last two rows have no test.
