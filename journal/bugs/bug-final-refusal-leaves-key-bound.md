# An analyst read a final refusal, and the key stayed bound

**Found by** the simulator: seed 61055047 of `swarm` at ab58379a.

**Symptom.** Ana got `roster_changed`, sent the request again with her key as it advises, and got `snapshot_retired`.

**Cause.** Her attempt had ended with `unavailable`, which keeps a key bound. Before her poll, cho started the same release again, and a
drop refused that. Ana read cho's refusal, which released only the keys of his request. A cancellation had the same mistake, found by
reading: once another request had followed, `DELETE` answered 204 and left the key bound.

**Fix.** An analyst whose key is still bound keeps reading the retryable refusal. A final refusal releases the earlier keys of its own
requesters, and a cancellation those of its caller. The simulator's analysts now read their own refusal, as the API's do.

Releasing every earlier key at any final refusal is one line, and was the first plan. But cho's `quota_exceeded` would then free the key
of a request that ana is about to repeat, and after a rotation she would pay for a second release.

**Tests.** `test_aborted_keys.py`. **Cost.** One lookup per final refusal of a release that was refused before.

## The first fix was incomplete

**Found by** an independent tester (a model), on real processes.

**Symptoms.** After ben cancelled an equal request, every copy of ana's aborted call got 503, which the first fix had introduced. Until the
sites acknowledged his abort, she read `cancelled` with her key bound. And after an abort of ben's request, a late copy of her cancelled call
started the release and charged her.

**Cause.** A refusal replaced the earlier record, and kept only the refusals of analysts with bound keys. The poll, the copy of a call and
the key each derived an analyst's outcome in another way.

**Fix.** Each requester keeps the outcome of their own latest request (`collect_personal_refusals`). A copy starts the release again, and a
key stays bound, only if that outcome is `unavailable`. A cancellation makes it final, also while another analyst's request is open.

**Tests.** `test_aborted_keys.py`. **Cost.** A refused release stores one refusal per earlier requester.
