# A request had two releases on one snapshot after a drop

**Found by** an independent tester (a model). The last row is from reading, and only a unit test shows it.

An attempt that keeps its votes in a drop keeps its definitions, and the API prefers that *inherited* release for
a repeat. Other paths ignored that preference, so a repeat got another document, a second charge or
`idempotency_conflict`.

| Cause | Fix |
|---|---|
| A refused release stayed inherited. A request with that explicit cost admitted it again, and it then replaced the margin's saved answer. | A refusal clears its contexts. |
| A waiting request was resolved again, although an equal attempt had moved to the same snapshot: 4 of 3,520 requests. | It joins that release. |
| Version 0.5.0 did not log whether a request has a margin, so its release was not inherited. | A per-site request with no stored body is always inherited. |
| During a sweep, a new request was admitted under an older schema, before the equal attempt had moved. | It waits for the sweep, as a margin does. |

**Test.** `tests/coordinator/test_inherited_releases.py`.

**Cost.** During a drop's sweep, new requests also wait if no remaining site uses the newest schema.

**Open**, with expected failures in the same file: a pooled margin from before the upgrade is not resolved again,
and a drop refuses a pooled release whose requests are no longer equivalent.
Equal margins that became attempts at different site counts also keep their costs through a further drop.

**What failed.** The first fix compared only the waiting request's present definitions. After two drops those have
been resolved once already, so the leader now canonicalizes its bodies in every inherited context, as the API does.
