# After a rollback, `backup create` replaced the only file with a saved code set

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** A code set was saved without a `Call-Id`, and backed up. After a rollback it was 404, and the next backup replaced
the file that had it.

**Cause.** The comparison with the earlier backup read only releases and call outcomes. `cluster resync` had the same omission.

**Fix.** Both use `library.describe_versions`, which lists each version by kind, name and content. Comparing record keys would miss
other content under a reused number. Comparing whole records would refuse for ever, since a version that is saved again has another
time. A lost withdrawal is not reported, because saving the same content again also ends a withdrawal.

**Test.** `tests/cluster/backup/test_comparison.py`.
