# A restore let a cheating coordinator exceed a site's total

**Found by** an independent tester (a model), with test messages to the site's unchanged state machine.

**Cause.** A restore takes the coordinator's list of charges and open attempts, whatever the total. A request for those draws then
added no cost, so it passed the budget check: values that cost 0.3 left a site whose total was 0.1.

**Fix.** While charges and reservations exceed the total, the site casts no new yes vote. An honest restore raises the total to the
restored amount, up to a total that the site had signed, so it rarely leaves that state.

**Test.** `test_invented_open_attempt_does_not_exceed_the_total` in `tests/site/test_site_restore.py`. It was not shown on real
processes, since that needs a changed coordinator.

**Cost.** In that state, free requests and the recomputation of lost draws are refused until the steward raises the total.

**What remains.** A coordinator can still present a total or a vote that the site signed in the lost time and then withdrew. The
site has no record left to contradict it.

**Regression.** Another tester (a model) found that an honest restore under 0.5.0 can leave charges above the total, so the upgraded
site refused free requests. The upgrade now raises such a total: `test_total_that_an_earlier_version_exceeded_serves_free_requests`.
