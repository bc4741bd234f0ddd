# A fork or an expired connection broke the client

**Found by.** An independent tester (a model).

**Symptom.** A forked child blocked forever. With `timeout_s=0`, the first request after two idle minutes
raised `Unavailable`.

**Cause.** The child inherited a lock that another thread held. The failure of a reused connection
counted as that coordinator's one attempt.

**Fix.** A fork handler replaces each endpoint's lock and drops its connections. A coordinator whose
reused connection was closed gets one more attempt.

**Test.** `tests/client/test_client.py`, one test for each.
