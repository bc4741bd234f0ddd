# A delayed prepare made a restored site refuse a saved release

**Found by** the simulator, with schema changes and a site's rollback: "the refused attempt cost" all three sites (P2, P4).

**Cause.** Every site had voted yes and two had committed when the third was rolled back. A copy of the first prepare
reached it after its restore. That copy has no vote signatures, so the site voted afresh, and its no was final.
An earlier fix covered only a copy that arrives before the restore.

**Fix.** A site postpones each new vote of a prepare whose ledger position predates its last restore. The answer has the
new position, so the next round counts.

**Test.** `tests/site/test_delayed_prepare.py`. It was not shown on real processes.

**Cost.** At most one more round after a restore.

**Rejected.** Letting a signed prepare replace the no. While the site waits for its rows, it would still answer that no.
