# A request that cost quota got 404, or read as "cancelled at no cost"

**Found by** an independent tester (a model).

**Symptom.** An analyst cancels a request and sends it again. Only some sites commit it, and the coordinator is rolled back. The quota has its
cost. The id read as cancelled, or got 404 if a site without the commit connected after the first repair.

**Cause.** A repair ignored a commit that another site denied, so the earlier cancellation stood. Nothing cleared
[`has_lost_commit`](bug-published-release-reads-as-cancelled.md). A late site's denial was not even seen: it has no lost commit, so its repair
read no other site.

**Fix.** The repair of an awaited site reads the other sites too, and logs `RecordDeniedCommits`. That clears the mark, and gives the payer of
the signed decision a `rolled_back` that states the charge. Each `Cancellation` has the coordinator's last attempt number, so one that followed the
commit stays in effect. If the backup has the first request, its idempotency key stays bound.

**Rejected.** Storing `rolled_back` on every denial. Each later repair reads the same commit, and would undo a cancellation of the `rolled_back`
request. Changing only the text of `cancelled` would make a waiting client raise, although nobody had cancelled its request.

**The simulator** expected every recovered cancellation to take effect. Seeds 88300266 and 88300571 of `cancellations_with_rollback` then failed;
the first was traced to this very case. The check now ends that expectation only if the model has a decided attempt of that analyst which started after
each of the cancellations, as `docs/guarantees.md` states. It also requires such an attempt for every denial.

**Still open.** If all committing sites are down when the denying one connects, no repair reads both, and the 404 stays
(`test_denial_has_an_outcome_if_the_committing_sites_are_down`). Awaiting those sites too would give unknown ids 503 while any of them is down.

A key can also be free although the second request was charged: when the backup has the cancellation, or a drop ends the first request before
the denial. We read this from the code. The second request bound the key in lost entries, and a rollback loses such keys.

**Tests.** `test_request_that_was_sent_again_and_partly_committed_is_retryable`, `test_key_of_a_partly_committed_request_keeps_its_snapshot`,
`test_denied_commit_does_not_undo_a_later_cancellation` and `test_denied_commit_of_another_payer_keeps_the_cancellation`.

**Cost.** One more archive record per cancellation, of about 50 bytes. An awaited site's repair always lists the other sites' recent commits.
