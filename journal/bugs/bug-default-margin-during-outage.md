# The default margin changes during an outage

**Found by** the final check of 0.7.0. With one of three sites dropped under standing approvals, the dataset stated a margin of 196
at a cost of 0.0001, and that count was charged 0.00016. After the return the default was 240, so the same count in the console was
drawn and charged again at every site.

**Cause.** The default counted the active roster, whereas a request's per-site margin resolves for all members. The smallest budget,
from which the default quota and margin follow, also omitted the dropped site.

**Fix.** Both count the missing sites.

**Test.** `tests/faults/test_default_margin_outage.py`.
