# A reworded retry was refused during a drop, and its release was then published

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** Pooled requests with a margin and an idempotency key waited for a dead site. During its drop, 6 and 20 of
200 reworded retries got 409 `snapshot_retired`, although their releases were published and charged.

**Cause.** The API follows a redirect for a new spelling while it builds the admission. If the redirect was logged between
that and the admission, `apply` refused the unknown spelling for good. A pinned repeat without a key had the same race.

**Fix.** An admission states whether the API has checked the redirect. If it has not, `apply` has the API build it again.

**Test.** `test_reworded_repeat_that_the_redirect_overtakes_is_built_again`. The tester's script then had 200 of 200 answered.
