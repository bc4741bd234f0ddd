# The 429 for cancelled requests did not mention them

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** An analyst with 512 cancelled requests was told that 512 were pending, while `GET /v1/pending` listed none.

**Cause.** The load shedder answers before admission, which alone had the explanation. The test called only the state machine.

**Fix.** Both use `OpenRequests.describe_cancelled_requests`.

**Test.** `test_rejection_states_the_number_of_cancelled_requests` in `tests/coordinator/api/test_overload.py`.
