# Two faults after a restore that loses a drop

**Found by** an independent tester (a model), under load. Another reproduced both.

**A margin is charged again before the repair.** A `margin` release was pending at the drop, so it kept the larger roster's cost.
The operator repeated the drop and confirmed a token before the repair. The repeat then resolved to the smaller roster's cost,
which is another draw: epsilon 0.4 after 0.5. Only the repair restores the record that a release has kept its form.

**Fix.** The API answers 503 to a new per-site request that can have such a form, while a site of its roster has unrepaired
charges. That is a request with a margin or an older schema, on a roster that lacks a site of the dataset. After the repair,
the repeat has the lost release's bytes and is free.

**Cost.** Such requests wait for the repair even if they repeat nothing. Saved releases are not affected.

**A drop that no site has heard of is lost, and the repair exits 0.** A site's approval proves nothing, because the operator may
have withdrawn the proposal. No release used the new roster, so none is lost. Both histories leave the same backup and the
same site ledgers, so a repair that activated the roster would also activate withdrawn ones.

**Fix.** The repair reports an approved roster that is newer than any that the coordinator has, and exits 1. The operator must
still repeat the drop. Only a site's first complete repair reports it, since a withdrawn proposal would otherwise fail every one.

**Cost.** That repair also exits 1 for a proposal that was withdrawn or still pending in the lost entries, or that another
site's repair then recovers.

**Tests.** `tests/recovery/test_lost_drops.py`.

**Independent check.** A tester (a model) found that the 503 never ended for a request pinned to a removed site, and outlasted the
repair under load. Only active members now count, and a complete repair ends it. The repair also omitted a lost proposal that had
replaced one of the same version, so it now compares ids.
