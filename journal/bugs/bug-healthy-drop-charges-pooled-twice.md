# The drop of a healthy site charged running pooled releases twice

**Found by** an independent tester (a model).

**How it showed.** With two drops under pooled load and no fault, a site charged 2,408 for 2,389 releases.

**Cause.** The last approval activated the roster between an attempt's logged votes and its publication. The
complete document was discarded, and the request was drawn again.

**Fix.** The leader logs that approval only once those attempts have closed. Meanwhile it logs no further votes on
pooled attempts that the drop supersedes, so no site commits them. It waits for at most 5 s.

**What the first fix missed.** A roster can also be completed by another entry, such as a repeated proposal that every
steward had approved. `apply` now only marks that roster, and the leader activates it after the same wait. The first fix
also waited only for sites that were up, but a new leader has heard from none. That condition is gone. Another tester
(a model) showed both on running clusters: 997 charged for 989 releases after a repeated proposal, and 836 for 826 after
a restart of the coordinator.

**Tests.** `tests/simulation/test_healthy_drop.py` and `tests/coordinator/test_pooled_drain.py`.

**Cost.** The last approval, that site's other changes and new pooled releases can wait up to 5 s.

**What remains.** A dropped site that fails after its vote: see `bug-pooled-release-charged-twice.md`. For a site
that stays, see `bug-staying-site-ends-drain.md`.
