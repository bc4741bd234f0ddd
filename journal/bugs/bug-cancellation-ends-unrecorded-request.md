# One analyst's cancellation ended another's accepted request

**Found by** an independent tester (a model), in 0.7.0.

**How it showed.** An analyst beyond its share of the queue repeated another's pending request, and got 202. The other analyst
cancelled, and the first got 409 `cancelled`.

**Cause.** So that no repeat was rejected for load, `_join_request` accepted such a call without recording its requester.

**Fix.** From `rules_version` 3, an accepted call is always recorded. Beyond its share, each analyst has 128 KiB for such
records, which is about 1,000 with short purposes. Beyond that, or beyond 1,024 requesters of one release, the call gets 429.
Recording without a bound was rejected: 8,192 requests with 1,024 purposes of 2,000 characters each are 16 GB.

**Test.** `test_repeat_beyond_the_analysts_share_survives_the_payers_cancellation` and
`test_repeat_that_cannot_be_recorded_is_refused` in `tests/coordinator/state/admission/test_cancellation.py`.
