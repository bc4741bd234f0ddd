# A mean missed the margin that was bought

**Found by.** An independent tester (a model).

**Symptom.** A half-width of 0.00114 for a margin and an estimate of 0.001.

**Cause.** The interval uses the sums' margin plus 1. The price and the estimate omitted the 1.

**Fix.** Every estimate includes it, and so does the price in a new lineage.

**Test.** `test_margin_of_a_few_units_bounds_the_interval` in `tests/query/test_margins.py`.

**Cost and alternatives.** An existing dataset keeps its prices, since another cost is another draw; its
estimate states the larger margin. Narrowing the interval would change saved documents.

**Why an existing lineage cannot be fixed.** A document is a function of its definition and values, so the request
needs a higher cost. Take two histories: 0.5.0 saved this request after the coordinator's backup, or it did not. After
a restore of that backup, the coordinator's state is the same in both. The first requires the old cost, or the repeat
is a second draw. So the second gets the old cost too, and a refusal would deny the first its saved answer. Asking the
sites moves the same argument to a site's backup. An analyst who needs the stated width can subtract one unit of the
column divided by `expected_count` from the margin.

The argument holds only while a site uses a snapshot that 0.5.0 can have drawn on. A price that changes once every site
has rotated has not been attempted.
