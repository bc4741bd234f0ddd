# A quota could be spent twice after a coordinator's restore

**Found by** an independent tester (a model). An analyst with a quota of 1000 spent 2000 at one site.

**Cause.** While a member was down, the repair reported the other sites' charges without an analyst, and the
later recovery charged quota only for the rest. It also skipped an analyst whom the backup lacked.

**Fix.** A report names the analyst of the commit in the site's audit trail, so whichever step records a draw
also charges its quota. The archive keeps the charges of an unknown name until that analyst is created again.
Charging at the recovery alone would miss a release whose member never returns.

**Test.** `test_recovered_release_costs_quota_once` in `tests/coordinator/test_successive_restores.py`. The
simulator's model charges reported commits too, and checks that the analyst had requested them.

**Cost.** A lost request that only some sites had committed costs quota at those sites; its repeat pays only
for the others. A report holds one analyst and one day, so unrecovered releases take more round trips.
