# One analyst's cancelled requests filled the queue

**Found by** two independent testers (models), in 0.7.0.

**How it showed.** During a site's outage, an analyst sent and cancelled 8,192 requests. Every other analyst then got 503 on
every dataset, although `GET /v1/pending` showed none.

**Cause.** A cancelled attempt stays in the queue until every site has acknowledged its abort, but it counted for no analyst.

**Fix.** `OpenRequests.holder_counts` counts it for its payer until it is closed. Admission uses that count from
`rules_version` 3, and the load shedder at once. The refusal says how many are cancelled. The same request can still be sent
again, since it takes no further entry.

**Cost.** An analyst who cancels 512 requests during an outage can send no new one until the site returns or is dropped. To end
an unsent attempt at once, the log would have to record which attempts a leader has sent; that was not built.

**Test.** `test_cancelled_request_counts_against_its_analyst_until_it_is_closed` in
`tests/coordinator/state/admission/test_cancellation.py`.
