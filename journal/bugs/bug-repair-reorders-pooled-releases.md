# After a repair, a repeated pooled margin returns another release

Found by an independent tester (a model): 977 before a restore, and 926 after it.

**Cause.** A margin has one cost per threshold, and its repeat returns the release that was admitted first. That order is the next request sequence,
which a repair never advanced, so recovered releases tied.

**Fix.** Each recovered release takes a sequence, in the order of the attempts. One that was pending keeps its own.

**Test.** `test_pooled_margin_keeps_its_first_release_through_a_repair`
