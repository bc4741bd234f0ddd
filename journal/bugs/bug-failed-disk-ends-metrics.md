# One replica's failed disk failed the metrics scrape

**Found by** an independent tester (a model), on running clusters. No released version had it.

**Cause.** The test of whether a replica is local raised `EIO`. The command also still required a local replica.

**Fix.** That replica counts as remote, and reports only `up`. No replica needs to be local.

**Tests.** `tests/recovery/test_remote_replicas.py`.
