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
