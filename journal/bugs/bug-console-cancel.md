# Cancel did not stop an administrator's change

**Found by** an independent tester (a model). With the serving replica paused, a cancelled quota change
or revocation was sent to another replica.

**Cause.** The calls had no abort signal.

**Fix.** Closing a dialog aborts its call. If a copy was sent and has no answer, the page says that it
may still take effect. Every call has a `Call-Id`.

**Test.** `tests/console/test_replicas.py`, in Chromium and Firefox:
`test_cancelled_change_is_not_sent_to_another_replica`.

**Cost.** Each change leaves a call record at the coordinator.

New token is sent only once and is not aborted: an administrator who replaced their own token would be
locked out.
