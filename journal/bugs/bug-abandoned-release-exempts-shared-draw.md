# A repair exempted a published release's draw from quota

**Found by** the simulator: seeds 9100204 and 9100288 of `outages_with_rollback`, with `extends_schema` and `steward_interval_ms` 400, at 19f0194c.

**Symptom.** A quota was one draw too low after a coordinator's rollback. Budgets were right. The schema played no part.

**Cause.** A published pooled release shared a draw with an abandoned one, which every site had committed. A repair copies releases with
documents in the order of their attempts. It copied the abandoned one first, with no payer for any draw, and the other then had nothing to charge.

**Fix.** The exemption omits a draw that the site first committed for a release that was not abandoned.

**Test.** `test_abandoned_release_does_not_exempt_the_draw_of_a_published_one`. Its first version passed without the fix, because a release
without a document is copied separately. It was not reproduced on real processes.

**Cost.** None.

## What stays open

If every site committed the abandoned release first, the draw still costs no quota. That case of the test is a strict expected failure.
Two fixes were considered, and neither was built:

- Copying abandoned releases last would charge their payer for a draw that was exempt before the other release was requested.
- The later release's decision names the payer, but a repair reads 256 releases at a time, and can log the charge before it reads that one.
