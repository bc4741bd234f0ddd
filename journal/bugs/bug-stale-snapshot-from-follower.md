# A lagging follower answered from a retired snapshot

**Found by** an independent tester (a model): `ledger/stale_snapshot_from_lagging_follower`. A request with a new idempotency key and large
definitions repeated a saved release, 1.5 s after a rotation. It got the old document, 100 patients for 200, and its key stayed bound to that.

**Cause.** A first-time request takes no read barrier, because its `Admit` resolves the snapshot when it is applied. A large repeat logs
a small `BindIdempotencyKey` instead, whose snapshot the replica had resolved before it took the barrier.

**Fix.** Without a barrier, a handler logs nothing but an `Admit`. Otherwise it takes the barrier and starts again. The call takes one barrier, as before.

**Test.** `test_new_key_is_bound_to_the_snapshot_that_the_log_has`
