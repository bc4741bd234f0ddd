# A restored replica that started late removed a site again

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A site that `--removed-site` had named joined again. `cluster replace` then started an unused copy of a restored
replica's directory, and the site was removed once more. After a later override, such a start also confirmed the sites and a token.

**Cause.** Each restored replica submits the restore's confirmations at its first start, and they were not idempotent.

**Fix.** They name the backup's last attempt number, and are ignored after any later rollback. Each removal applies once.

**Test.** `tests/coordinator/test_repeated_confirmation.py`.
