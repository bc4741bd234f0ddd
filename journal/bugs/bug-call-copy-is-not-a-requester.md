# A copy of an aborted call got 202 without becoming a requester

**Found by** an independent tester (a model), on real processes.

**Symptom.** An epoch aborted one analyst's request, and another analyst sent an equal one. The first repeated the call with its `Call-Id` and
got 202. The second one's cancellation then ended the release for both.

**Cause.** A copy replayed the call's first outcome whenever the release had an open request, whoever its requesters were.

**Fix.** A copy is applied again if the analyst's own latest request ended as `unavailable` (`find_own_refusal`).

**Test.** `test_copy_of_an_aborted_call_joins_another_analysts_request`. **Cost.** None.
