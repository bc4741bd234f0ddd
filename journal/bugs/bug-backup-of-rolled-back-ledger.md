# A rolled-back ledger replaced a good backup

**Found by** an independent tester (a model). A routine backup ran before `site restore`, and the file lost all 6 draws.

**Cause.** The verification checked that the ledger was intact, but not whether the site knew it to be incomplete.

**Fix.** Such a ledger replaces no file. A new file is still allowed, since it saves the keys.

**Test.** `test_rolled_back_ledger_never_replaces_a_backup` in `tests/recovery/test_cold_start.py`.
