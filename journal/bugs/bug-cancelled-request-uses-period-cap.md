# A cancelled request used up a period cap

**Found by** an independent tester (a model), in 0.7.0.

**Symptom.** A site with a period cap voted for a request and went down. The analyst cancelled it and sent another. When
the site returned, the second got 409 `site_policy`, although nothing was charged.

**Cause.** The coordinator sends the abort and the new prepare together, and the site counted the reservation as spending.

**Fix.** A prepare lists the attempts whose aborts are in progress. If the cap lacks the cost and one of those holds a
reservation, the site postpones its vote. That also covers an attempt that another site has refused.

| Option | Why not |
|---|---|
| Send aborts first | A lost or forwarded message changes the order. |
| Admission waits for every cancelled reservation | An analyst who keeps cancelling would stop all others. |
| The site waits for any earlier reservation | Waiting attempts can fill the coordinator's window, so the abort never starts. |

**Limit.** An abort that still waits for the window of 2,048 attempts is not listed, for that last reason.

**Test.** `tests/site/test_period_cap_refunds.py`. It replaces an expected failure whose prepare came from no coordinator. The
tester's script needs a third site, since a cancellation gets 503 while none of its sites is connected. It then failed in the first
round before the fix, and passed all three after it.

**Cost.** One pass over the active attempts per prepare.
