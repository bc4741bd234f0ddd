# An identical retry got 409 after a drop

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** After a drop, a request kept the earlier cost for one statistic, and had the lower cost for another. A
second analyst then drew the first at the lower cost. The retry got `idempotency_conflict`, or another document without a key.

**Cause.** The combination was computed from the current ledger, and only forms with one site count were searched for a repeat.

**Fix.** Admission records the combination by dataset and source digest, and the parser searches the recorded ones too.
Another tie-break would only have moved the trigger, and a search of all combinations is exponential.

**Second fix.** No combination was recorded for a repeat of a release that another body had saved, and a rollback could lose the record.
But each statistic of a release needs no new draw. So the parser also searches the combinations of the cheapest forms, of which there is
usually one. A repeat of a margin after a drop now pays for the job that counts the draws, as a new request did.

A new seeded test then failed in 2 of 60 histories, both with two drops to the same sites. The first hit among the equivalent network
snapshots won, so a later release could replace a margin's answer; now the oldest wins. And an older one was searched with fewer site counts,
so a margin saved a duplicate of its release; it now gets the request's counts too. All of 200 histories pass.

**What remains, by reading.** The search stops at 256 combinations, which is 8 statistics that are each drawn at two costs. Beyond that only the
record finds the release, and a body keeps its newest 16.

**Test.** `test_repeat_keeps_its_mixed_costs_after_a_draw_at_the_other_cost` in
`tests/coordinator/api/test_margins_after_drops.py`, and `test_margin_histories.py` beside it.
