# The simulator's model missed a refusal that a successor received

**Found by** the simulator, in seed 1139691. The fault was in the model.

**How it showed.** P4 failed: a refused attempt cost two sites. Both had committed its predecessor. One then lost its
draws in a rollback, and retired the snapshot. A drop superseded the attempt, and that site refused the successor.

**Cause.** This is the [limit of withdrawn rows](../../docs/guarantees.md#rollback-of-a-whole-site): neither the draws nor the
rows exist. The model looked for `snapshot_retired` only among the votes on the attempt that every site had accepted.

**Fix.** It also counts that vote on the refused successor. The site must still have lost the accepted attempt, and only
sites that were sent a commit, or are in doubt, may pay.

**Test.** `python -m tests.simulation --first 1139691 --count 1`.

**The same gap in settlements.** In seeds 1163646 and 1168321, every site committed an attempt, a drop superseded it, and
a second drop removed a remaining site. That site rightly reported the successor, which has the same draws, as charged. The
model followed an attempt's successors but not its own predecessors, and now follows both.

**Independent check.** A tester (a model) traced the three seeds, and found no fault in the product. In seed 1163646, the
successor's log entry has a `data_drift` refusal, but the ledger applies the inherited yes vote first. The tester narrowed the
second change: a predecessor excuses a charge only if the site was sent its commit, or was rolled back and every site voted yes.
