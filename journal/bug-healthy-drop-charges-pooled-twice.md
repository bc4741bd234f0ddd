# The drop of a healthy site charged running pooled releases twice

**Found by** an independent tester (a model).

**How it showed.** With two drops under pooled load and no fault, a site charged 2,408 for 2,389 releases.

**Cause.** The last approval activated the roster between an attempt's logged votes and its publication. The
complete document was discarded, and the request was drawn again.

**Fix.** The leader logs that approval only once those attempts have closed. Meanwhile it logs no further votes on
pooled attempts that the drop supersedes, so no site commits them. It does not wait if a site of the attempt is
down, or for more than 5 s. `apply` is unchanged, so a drop still takes effect in one entry.

**Tests.** `tests/simulation/test_healthy_drop.py` and `tests/coordinator/test_pooled_drain.py`.

**Cost.** The last approval, that site's other changes and new pooled releases can wait up to 5 s.

**What remains.** A site that fails after its vote: see `bug-pooled-release-charged-twice.md`. By reading, a roster
that another entry activates, such as a repeated proposal that every steward approved earlier, is not delayed.
