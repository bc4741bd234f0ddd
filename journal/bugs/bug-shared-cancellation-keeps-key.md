# A cancelled requester's idempotency key is bound again after a rollback

**Found by** an independent tester (a model).

**Symptom.** Two analysts share a pending release. One cancels, it is published for the other, and the coordinator is rolled back. The first
one's key then got `idempotency_conflict`.

**Cause.** The repair copied the document first, which removed the pending request with its key groups. A request that a commit's proof
decided never applied its recovered cancellations either.

**Still open.** A first fix copied cancellations before releases, and each freed its analyst's keys at once. A second tester (a model) then
cancelled a request and sent it again with the same key. After a rollback and a rotation, a retry with that key got another document and a
second charge. No site records the key of the second request, so the repair cannot distinguish the two histories. A refusal is the lesser
harm, so that fix is reverted.

**Not tried.** Freeing the key unless the lost commit names its analyst as the payer would miss a second request that joined another payer's.

**Tests.** `test_key_that_was_cancelled_and_sent_again_is_charged_once`, and the strict xfail
`test_key_stays_free_if_the_release_continued_for_another_requester`

**A denied commit.** A third tester (a model) found that the key also stays bound if another analyst's lost request was only partly committed. The
cancelled key can have joined that request, with the same records at the sites. Freeing it would let a retry after a rotation charge the committing
sites again, so it stays bound. A second cancellation frees it. The strict xfail is `test_key_stays_free_after_the_denied_commit_of_another_analyst`.
