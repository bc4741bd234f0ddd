# A request had two releases on one snapshot after a drop

**Found by** an independent tester (a model). The last two rows are from reading, and only unit tests show them.

An attempt that keeps its votes in a drop keeps its definitions, and the API prefers that *inherited* release for
a repeat. Other paths ignored that preference, so a repeat got another document, a second charge or
`idempotency_conflict`.

| Cause | Fix |
|---|---|
| A refused release stayed inherited. A request with that explicit cost admitted it again, and it then replaced the margin's saved answer. | A refusal clears its contexts. |
| A waiting request was resolved again, although an equal attempt had moved to the same snapshot: 4 of 3,520 requests. | It joins that release. |
| A repeat was canonicalized before the sweep had moved its original, and applied after the sweep's end: 2 to 15 of 32 requests. | An `Admit` states how many inherited releases the API had seen, and is stale if there are more. |
| Version 0.5.0 did not log whether a request has a margin, so its release was not inherited. | A request with no stored body is always inherited. For a pooled one, the archive keeps the site count and t of its price. |
| During a sweep, a new request was admitted under an older schema, before the equal attempt had moved. | It waits for the sweep, as a margin does. |
| A waiting margin got a lower cost, although a site had drawn the old one for another snapshot's release. That site paid for both, and a second drop put both on one snapshot. | It keeps its cost if a site has that draw. A second tester (a model) showed that this must also hold if the drop lowers the schema version. |

**Test.** `tests/coordinator/test_inherited_releases.py`.

**Cost.** During a drop's sweep, new requests also wait if no remaining site uses the newest schema.

**What cannot be fixed.** A pooled margin from version 0.5.0 keeps its cost: see `bug-upgraded-pooled-margin.md`.

Equal margins that were admitted at different site counts are two statistics from the start. If both are attempts, a
site may have charged each, so a further drop must finish both.

**What failed.** The first fix compared only the waiting request's present definitions. After two drops those have
been resolved once already, so the leader now canonicalizes its bodies in every inherited context, as the API does.
