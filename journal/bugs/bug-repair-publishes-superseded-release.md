# A repair publishes a second document for a superseded request

Found by the fault run: `check_requests_publish_once`. Every site had committed a request, a drop superseded it, and its analyst got the successor.
A rollback then lost the drop, and the repair published both.

**Cause.** The repair took the commits of all sites as proof of a publication.

**Wrong guess.** That any successor's commit disproves one. If the first attempt was open at an earlier cold start, lost entries can have published it,
and a second repair would lose that document. Commits of 0.7.0 do not show which case applies.

**Fix.** A successor's decision states that no superseded attempt was reopened, by the number 0 in `supersedes`, which sites of 0.7.0 store as it is.
The repair recovers successors first, and gives an attempt no document if every site of a saved successor reports that statement. If the restored
log still has the attempt, it is withdrawn, since its sites could commit it again. A redirect was rejected: if the stewards approve the old roster again,
the request would return a partial answer for ever.

**Checker.** It had accepted two documents for any request that overlapped a rollback. It now accepts them only if the successor first appeared after the
coordinator stopped, which is [the case that remains](../rollback-limits.md#two-documents-for-one-request).

**Tests.** `tests/coordinator/recovery/repair/test_successors.py`, and `recover_superseded_release` in `tests/faults/test_run.py`
