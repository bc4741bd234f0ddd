# A release was served after a deleted source was recreated

**Found by** an independent tester (a model).

**How it showed.** The export was deleted, the replica on its machine was killed, and other rows were
written at the same path. A new release got 200.

**Cause.** A host whose files were all deleted was awaited only while it was reachable, so that
deleting an export would restore failover.

**Fix.** A host stays a holder of every file that it has read. Another host's check replaces its
own only if that host [has had those files too](bug-deleted-copies-need-every-host.md).

**Test.** `test_vote_waits_for_a_host_on_which_a_deleted_source_can_be_recreated` in
`tests/site/test_drift_confirmation.py`, which replaces a test that asserted the yes vote, and the
last phase of `tests/faults/test_source_holders.py`.

**Cost.** After a deletion, releases wait while the only machine that had the files is down.
`site unwatch` ends that.
