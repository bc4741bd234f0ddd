# The Python client raised `NotFound` for its own pending request

**Found by** the fault run, in 1 of 24 runs, as the repair after `roll_back_coordinator` ended. An earlier setup error in 1 of 24 runs,
whose message was lost, had been attributed to a race in the harness; it may have been this.

**Cause.** The client sent its POST again only after `rolled_back`, which needs a site's record of the request. If the rollback lost a
request that no site had received, the poll got 404. This is inferred from the time and the error; no log names the request.

**Fix.** The client sends its POST again, with the same idempotency key, once per lost id.

**Test.** `tests/client/test_lost_requests.py`
