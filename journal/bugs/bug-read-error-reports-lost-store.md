# A short read error refused releases as if the store were lost

**Found by** an independent tester (a model).

**How it showed.** `stat` failed with EIO for 4 s on every replica's store. Requests got a final
`data_drift` that told the steward to publish again, although the stores were intact.

**Cause.** A read error counted as damage, and a store is lost once no replica has an intact copy.

**Fix.** A copy with a read error counts like that of an unreachable peer, locally too: releases
wait for up to 30 s. A peer's intact copy still replaces it at once. Such an error also no longer
reports a store in the current format as one that awaits a migration.

**Test.** `test_unreadable_store_is_lost_only_after_a_timeout` in `tests/site/test_store_services.py`.

**Cost.** After a permanent read error on the last copy, the refusal comes 30 s later.
