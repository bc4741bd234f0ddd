# A cancelled request uses up a period cap (open)

**Found by** an independent tester (a model), in 0.7.0.

**How it shows.** A site with a period cap votes for a request and goes down. The analyst cancels it and sends another. When
the site returns, the second gets 409 `site_policy`, although nothing is charged. Sending it again succeeds.

**Cause.** The coordinator sends the abort and the new prepare together, and the site counts the reservation as spending. Only
budgets and quotas make a request wait for reservations.

**Status.** Open; no fix was tried. Either admission waits for a cancelled reservation that a cap counts, or the abort precedes
the prepare. The tester's script now stops earlier, because a cancellation gets 503 while none of its sites is connected.

**Test.** `test_cancelled_request_does_not_use_a_period_cap` in
`tests/coordinator/state/admission/test_cancellation_issues.py` is expected to fail. It delivers the prepare before the abort,
so a fix of the order alone needs another test.
