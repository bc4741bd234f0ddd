# A site's restore undid a rotation that the coordinator had just logged

**Found by** the simulator: default seed 1050475 at cf9375d, `snapshot_retired` without a cause.

**Cause.** The coordinator's leader had proposed the site's rotation, but not yet applied it, when the restore read the
site's view. The page had the old view, with a ledger position that covered the rotation. So the restore looked complete,
the site returned to its previous snapshot, and the requests on the new one were refused.

**Fix.** A history query waits until its site's proposed events are applied.

**Test.** `tests/coordinator/test_history_order.py`. It was not shown on real processes.

**Cost.** Such a query waits for one commit.
