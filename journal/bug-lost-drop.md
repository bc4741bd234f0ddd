# Two faults after a restore that loses a drop

**Found by** an independent tester (a model), under load. Another reproduced both. Both are open, and no fix was attempted.

**A margin is charged again before the repair.** A `margin` release was pending at the drop, so it kept the larger roster's cost.
The operator repeated the drop and confirmed a token before the repair. The repeat then resolved to the smaller roster's cost,
which is another draw: epsilon 0.4 after 0.5. Later repeats return the second document, and the first reads back by its id after
the repair. In the runbook's order, the repeat is free.

**A drop that no site has heard of is lost, and the repair exits 0.** A site's approval proves nothing, because the operator may
have withdrawn the proposal. No release used the new roster, so none is lost. The runbook has the operator repeat the drop.

**Tests.** The strict expected failures in `tests/recovery/test_lost_drops.py`.
