# An identical retry got 409 after a drop

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** After a drop, a request kept the earlier cost for one statistic, and had the lower cost for another. A
second analyst then drew the first at the lower cost. The retry got `idempotency_conflict`, or another document without a key.

**Cause.** The combination was computed from the current ledger, and only forms with one site count were searched for a repeat.

**Fix.** Admission records the combination by dataset and source digest, and the parser searches the recorded ones too.
Another tie-break would only have moved the trigger, and a search of all combinations is exponential.

**What remains, by reading.** A body keeps its newest 16 combinations. None is recorded without an `Admit`: for a repeat of a
release that another body saved, if it has no key or its definitions are expanded. A rollback of the coordinator can lose the record.

**Test.** `test_repeat_keeps_its_mixed_costs_after_a_draw_at_the_other_cost` in
`tests/coordinator/api/test_margins_after_drops.py`.
