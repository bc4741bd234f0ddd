# A late copy of a call could take effect after a 401, 413 or 429

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** A follower was paused under an administrator's writes, the leader restarted, and the token was revoked.
In 3 of 12 trials, up to 11 writes applied after the confirmed revocation. With the fix, none did.

**Cause.** These outcomes were not logged for a `Call-Id`, so they did not bind the call's other copies.

| Status | How a late copy could apply | Fix |
|---|---|---|
| 401 | A replica checked an administrator's token, stalled, and submitted the write after the token's revocation. | The entry of a call holds the token's hash, and `apply` checks it. |
| 413 | The size of a canonical form depends on the schema, which can change. | It is logged like a 400. |
| 403 | It cannot: the id includes the token, and an analyst never becomes an administrator. | None |
| 429, or 401 for a suspended token | The limit ends, or the token is confirmed. | See below. |

**What cannot be logged.** A 429 exists to keep a call out of the log, and a caller without an active token must not write
to it. Logging either would let that caller grow every replica's disk at any rate. So, like a 503, they decide only their own
copy. If an earlier copy is undecided, the Python client's error now says that it may still take effect.

**Tests.** `tests/coordinator/test_call_tokens.py`, `tests/client/test_undecided_copies.py`, and the last test in
`tests/integration/test_call_copies.py`.

**Cost.** 34 bytes per logged call, and a replicated write for a 413.
