# A mean missed the margin that was bought

**Found by.** An independent tester (a model).

**Symptom.** A half-width of 0.00114 for a margin and an estimate of 0.001.

**Cause.** The interval uses the sums' margin plus 1. The price and the estimate omitted the 1.

**Fix.** Every estimate includes it, and so does the price in a new lineage.

**Test.** `test_margin_of_a_few_units_bounds_the_interval` in `tests/query/test_margins.py`.

**Cost and alternatives.** An existing dataset keeps its prices, since another cost is another draw; its
estimate states the larger margin. Narrowing the interval would change saved documents.
