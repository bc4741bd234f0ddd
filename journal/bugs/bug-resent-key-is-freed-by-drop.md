# A key that was cancelled and sent again was freed if a site was absent from the repair

**Found by** an independent tester (a model), on real processes.

**Symptom.** An analyst cancelled a request and sent it again with the same key. The release was published, and the coordinator was rolled
back. One site was dropped during the repair, and connected later. After a rotation, a retry with the key got another document and a second charge.

**Cause.** The [earlier fix](bug-shared-cancellation-keeps-key.md) relied on an order: a repair copies documents before cancellations. With a site
absent, the document comes in a later run, after the recovered cancellation has freed the key. A late site sufficed if the request was aborted.

**Fix.** A recovered cancellation records the key groups that it can free. Any later commit of that release binds them again, in any order:
a copied document, a lost commit without a document, or a denied commit.

Rebinding only at the copy of the document would leave the key free for as long as the dropped site is absent.

**Tests.** `test_key_that_was_sent_again_stays_bound_while_a_site_is_absent`, `test_key_of_a_denied_commit_is_bound_until_a_later_cancellation`

**Cost.** If the commit was for another request, the cancelled key gets `idempotency_conflict`, as it already did with every site present.
