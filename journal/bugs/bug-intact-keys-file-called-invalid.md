# An intact keys file was called invalid

**Found by** an independent tester (a model). A replica without free file descriptors told the operator to replace
`site.keys` from a backup, which can have older keys.

**Cause.** Every `OSError` counted as damage.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` give "cannot read keys_file" with the cause. A restart is still refused.

**Test.** `tests/site/test_keys_file_errors.py`.
