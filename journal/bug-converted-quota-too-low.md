# Quota accounts that 0.4.0 converted were too low

**Found by** the simulator.

**Cause.** Version 0.4.0 copied an analyst's sum from 0.3.0 only to the sites of the current roster. At a site that
returned later, the analyst started from 0. The sum itself was not kept.

**Fix.** The upgrade gives each site that such an account lacks an upper bound: the smaller of the analyst's charge
and of everything that the site has charged. No displayed charge changes.

**What remains.** If the site returned, and the analyst paid there, before this upgrade, the account looks like a
correct one. The coordinator never recorded who paid for a release, and raising every such account would take quota
from analysts who have not spent it. No site's budget is affected.

**Test.** `tests/coordinator/test_determinism.py`, with an expected failure for the remainder.

**Cost.** An analyst from before 0.4.0 can start above 0 at a site that joined after their last release.
