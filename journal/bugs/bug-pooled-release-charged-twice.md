# The drop of a failed site charges a committed pooled release twice (no fix is possible)

**Found by** a review of pooled output (a model).

**How it shows.** Every site votes yes, one dies, and the others commit. After the drop, the release starts
afresh, and those sites have paid twice. The analyst's quota pays once.

**Claim.** No protocol publishes the release without the dropped site D, and also keeps every patient's loss within one
charge, unless it adds more noise than pooled output does.

1. In any protocol, some message is the last that the coordinator needs for the total T1. Let it come from D, and let D
   fall silent. Whether the message was never sent, is delayed, or has arrived at a coordinator that denies it, the
   other sites see the same. The coordinator is not trusted, so they must assume that T1 is known. In the present
   protocol this needs no cheating site: `tests/simulation/test_pooled_drop.py` opens T1 after the second draw.
2. T1 = x + d + N1, where x is the value of the sites that stay and d is that of D. The noise of the honest sites has
   the least variance v that the charge allows. The second total is T2 = x + N2, with any correlation to N1.
3. For a patient at D, an observer who knows x learns N2 from T2. What then hides the patient is N1 given N2, whose
   variance is below v unless the two are independent. D has agreed to no further loss, so they must be independent.
4. A patient at another site is then seen twice, with independent noise. The losses add, and that of T2 is positive
   for any finite variance. So one charge would understate the loss, and the budget could be overspent.

Masks that tolerate dropouts do not avoid this. If the others can remove D's mask while its reply may still arrive, they
reveal T1 and T2 with shared noise, which is step 3. If they can open T1 for D, they can also open a release that D has
not charged, which breaks P1 and P2.

**What was done instead.** A drop waits up to 5 s for committed pooled attempts, and starts no further one. A draw that
no site has committed is refunded. An operator who expects the site to return can wait with the drop.

**Options that fail.** Refusing the release keeps the first charge and gives nothing. Halving every pooled release's
cost in advance doubles the noise's variance for all, and fails at a second drop. A signed abort by D proves nothing if D
may be one of the t cheating sites, and a failed site sends none.

**Test.** The same file has the expected failure.
