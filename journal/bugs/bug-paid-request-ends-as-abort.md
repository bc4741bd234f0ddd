# After a lost drop, a paid request ended as a free abort

Found by an independent tester (a model). A drop had published a request's successor, a rollback lost the drop, and the repair recovered the successor.
Cancelling the first id then got 204, although it was charged. Sending it again with its key got `snapshot_retired`.

**Cause.** The repair withdrew the first request with the code `unavailable`, which elsewhere means an abort at no cost.

**Fix.** The repair records the successor's id in the request. Once its sites have ended the attempt, it becomes a redirect and keeps its keys, as in the
lost drop. A cancellation gets `already_decided` before and after that.

**Test.** `test_pending_request_ends_although_its_sites_still_have_the_attempt`, which used to expect the refusal.
