# A repair published a release that had been superseded after the restore

**Found by** the simulator, in 1 of 1,500 seeds with a rollback of the coordinator.

**How it showed.** After the restore, every site committed a new request, and a drop superseded it before it was
published. The analyst got its successor. The repair then replaced the redirect with the first document, so one id
gave two documents.

**Cause.** The recovery took every attempt since the backup for one that the lost entries could have published.

**Fix.** The rollback records its last attempt number. A later attempt that the present log has superseded was also
started by it, so its redirect is final.

**Test.** `test_release_that_was_superseded_after_the_restore_keeps_its_redirect`.
