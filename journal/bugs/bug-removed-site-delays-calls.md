# A removed site delayed API calls after every start

**Found by** an independent tester (a model), on running clusters. No released version had it.

**How it showed.** After one restore, each coordinator replica stalled its first calls for 3 s at every later start.

**Cause.** The replica waited for every site with an outdated view. A site that has left the network never confirms its view.

**Fix.** It waits only for the members of a roster, as after a cold start.

**Test.** `tests/coordinator/test_awaited_sites.py`.
