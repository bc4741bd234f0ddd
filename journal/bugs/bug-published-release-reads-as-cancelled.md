# A published, charged release read as "cancelled at no cost"

**Found by** an independent tester (a model).

**Symptom.** An analyst cancels a request, sends it again and reads the document. The coordinator is rolled back, and a member is dropped.
Until that site returned, the id got 409 `cancelled`, or `rolled_back` for other analysts.

**Cause.** The repair stored a refusal for the [recovered cancellation](bug-confirmed-cancellation-is-lost.md), although it had read later
commits of the id. An unknown id waits for every site, but a refused one only for the members. The same happened if the backup had the
refusal itself, or the earlier attempt, which the epoch then aborted.

**Fix.** The repair logs `RecordLostCommits` for each refused or undecided id with a lost commit that no site denies. Such an id counts as
unknown: 503 until the site returns with the document, and 404 if it is removed. A new request replaces the mark with its own outcome.

**Rejected.** Making every refused id wait for every site would hide new refusals for as long as a dropped site is absent. Not storing the
recovered refusal would miss the two other cases.

**Cost.** One more log entry in such a repair. If the absent site then denies its commit, the id gets 404 instead of the earlier refusal.
If it denies the commit in the first repair, the id reads as cancelled although the second request cost quota. Both were
[fixed later](bug-denied-commit-has-no-outcome.md).

**Tests.** `test_earlier_refusal_does_not_hide_a_lost_publication`, `test_published_release_is_not_reported_as_cancelled_after_a_drop`
