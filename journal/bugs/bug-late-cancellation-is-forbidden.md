# A late cancellation gets 403

**Found by** a fault run: an analyst cancelled a request that had just been refused, after another analyst had sent it again.

**Cause.** The new request knew only its own requesters, so the first analyst looked like a stranger to it.

**Fix.** A refusal's record lists its requesters, and a cancellation by one of them gets 204. Answering 204 to everyone would
have been simpler, but would tell an analyst who mistypes an id that somebody else's release is cancelled.

**Test.** `tests/faults/test_late_cancellation.py`.
