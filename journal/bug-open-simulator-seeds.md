# The simulator's model omitted the quota charge of a recovered release

**Found by** the simulator: default seed 1005531 at 7c24876, "P4: ben was charged 0.015, expected 0".

**Cause.** The model was wrong. A pooled release was pending at the coordinator's backup. Every site had committed it
before the rollback. After the override, a drop superseded it, and its settlement recorded the sites' charges, which costs no quota.
The repair recovered the release and charged its analyst, as `docs/guarantees.md` says. The model charged a quota only
for draws that were not yet recorded.

**Fix.** The model expects exactly that charge. It also requires that each draw of a recovered release has the quota
charge that the lost entries gave it.

**Test.** `test_recovered_release_costs_quota_once_although_its_attempt_has_ended` covers the product's rule.

**What failed.** Pinning a failing seed as an expected failure: any change of the schedule makes it pass without a fix.
