# Quota accounts that 0.4.0 converted were too low

**Found by** the simulator.

**Cause.** Version 0.4.0 copied an analyst's sum from 0.3.0 only to the sites of the current roster. At a site that
returned later, the analyst started from 0. The sum itself was not kept.

**Fix.** The upgrade gives each site that such an account lacks an upper bound: the smaller of the analyst's charge
and of everything that the site has charged. No displayed charge changes.

If the site returned, and the analyst paid there, before this upgrade, the account looks like a correct one. It cannot
be computed again, because those versions never recorded who paid for a release. But the archive has every roster, so
the upgrade finds the sites that left and returned, and adds the same bound there, up to what the site has charged.

**Wrong guess.** The first fix left that case open, because raising every converted account seemed the only safe way.
The second took a withdrawn proposal for a site's absence, and turned a charge of 6 into 12, as an independent tester
(a model) found. Only rosters with a network snapshot count now.

**Test.** `tests/coordinator/test_determinism.py`.

**Cost.** An analyst from before 0.4.0 can start above 0 at a site that joined after their last release. In a dataset to
which a site has returned, such an analyst's charge can up to double, unless version 0.5.0 kept their sum.
