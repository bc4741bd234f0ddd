# A replaced token got 503 on an open dataset while another dataset was closed

**Found by** an independent tester (a model), with `revocation_blocks_open_dataset`.

**Symptom.** After a restore, one dataset waited for a site. An analyst who was revoked and given a new token got 503 on every other dataset,
even with no pending request.

**Cause.** A revocation had one sweep, which paused while any gate was closed, and admission refuses an analyst who has a sweep.

**Fix.** A revocation starts one sweep in each dataset where the analyst has an open request. Each pauses and refuses only for its dataset.

**Rejected.** One sweep that pauses at the first request of a closed dataset: the later requests of open datasets would stay pending, and the
new token would still have to wait, or the sweep would cancel its requests too.

**Cost.** The revocation's entry reads the dataset of each of that analyst's open requests.

**Test.** `test_revocation_waits_only_in_the_closed_dataset`
