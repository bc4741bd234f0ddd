# A cancelled requester's idempotency key was bound again after a rollback

**Found by** an independent tester (a model).

**Symptom.** Two analysts share a pending release. One cancels, it is published for the other, and the coordinator is rolled back. The first
one's key then got `idempotency_conflict`.

**Cause.** The repair copied the document first, which removed the pending request with its key groups. A request that a commit's proof
decided never applied its recovered cancellations either.

**Fix.** The repair copies cancellations before releases, in the order in which they happened, and each frees its analyst's keys at once.

**Cost.** A key that was cancelled and then sent again is free too, like any key that the lost entries had bound. No site knows which key
the second request had, so keeping it would break the 204's promise for an analyst who used another.

**Test.** `test_key_stays_free_if_the_release_continued_for_another_requester`
