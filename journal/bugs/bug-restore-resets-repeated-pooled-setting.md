# A site's restore reset a pooled setting that was only repeated

**Found by** the simulator, in seed 1815584: a pooled request was refused although every steward had allowed it.

**Cause.** The setting records the roster under which it was made. After a drop, a rolled-back site's steward set the same
value again. The restore saw two different settings, could not tell which was later, and disallowed pooled output.

**Fix.** Each change of the total or of a policy setting gets an id, and the site signs its view's list of them. The copy
that has the other's last id is the later one. If neither has, the site's own change followed the rollback, unless its
timestamp contradicts that. Without an order, a valid signature or a current coordinator, the stricter value applies.

**Rejected.** Timestamps alone, since a clock that steps back would undo a change. Comparing only the number t, which fixes
this seed but still loses every loosened setting.

**Cost.** 10 bytes of id per change in each view. A cheating coordinator can present a setting that the steward made and
withdrew in the lost time; the command lists it before it asks.

**Tests.** `tests/site/test_restored_settings.py`.
