# A request that overlapped a site's return missed its margin

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** A dropped site returned while a request with a margin was canonicalized. The release had three sites and
the cost for two, so its interval was too wide, and a repeat was charged again. It affected 37 of 229 documents.

**Cause.** The parser listed the site counts after an await, and combined the old network snapshot with the new roster. The
entry had only the snapshot's own count, so admission accepted it. A request that was resolved after a permanent drop, and
applied after the return, had the same result without that await.

**Fix.** The counts are read together with the network snapshot. `Admit.margin_site_counts` has each statistic's count, and
an entry with a count below the snapshot's number of sites is stale, so the API parses it again. The tester's script then
found none in 1,768 documents. By reading, the parser's other reads after an await either use the fixed network snapshot
id, or are checked by the entry (mechanism, older schemas, inherited releases).

**Test.** `test_margin_keeps_its_cost_if_a_site_returns_during_parsing` and
`test_log_rejects_a_cost_that_was_resolved_for_fewer_sites` in `tests/coordinator/api/test_margins_after_drops.py`.
