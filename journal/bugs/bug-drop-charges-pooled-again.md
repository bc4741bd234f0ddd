# A pooled statistic is drawn and charged again after a drop (no fix is possible)

**Found by** an independent tester (a model).

**Symptom.** A pooled count costs rho 0.01, and its repeat after the drop of one of three sites costs the others 0.01 again.

**Cause.** Each of n sites adds noise of variance σ² / (n − t), and only the total has the variance σ² that the charge pays for.

**Why no answer from the remaining sites can be free.** With t = 0 and n = 3:

| The second total uses | What the two totals disclose | True cost |
|---|---|---|
| The same noise | Their difference is the dropped site's count, with variance σ² / 3. | At least 3 rho at that site, which is down and has charged 1; 40 rho at 40 sites |
| The same noise, and new noise of variance v | Two correlated estimates | Above 1 rho at every site for any finite v. For v = σ² / 2, it is 1.15 at the remaining sites and 1.62 at the dropped one. |
| New noise, as today | Two independent estimates | 2 rho, which is what is charged |

Those costs are computed, as the Gaussian mechanism's with the two totals' covariance. In general, a second total that depends on the rows is no
function of the first, so without a charge a ledger would understate the loss.

The only free answer is the saved document, which includes the dropped site. Its id and a pinned repeat return it. Returning it for a request
without a pin would answer from another population than the roster's.

**Test.** `test_pooled_statistic_stays_free_after_a_drop` in `tests/coordinator/api/test_margins_after_drops.py` is expected to fail.
