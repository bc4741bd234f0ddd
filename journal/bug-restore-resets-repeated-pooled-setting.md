# Open: a site's restore resets a pooled setting that was only repeated

**Found by** the simulator, in seed 1815584: a pooled request was refused although every steward had allowed it.

**Cause.** The setting records the roster under which it was made. After a drop, a rolled-back site's steward set the same
value again. `restore_policy` then saw two different settings, and disallowed pooled output.

**State.** No fix was tried. The refusal costs nothing and names the command that ends it.

**Test.** `test_restore_keeps_a_pooled_setting_that_was_repeated_after_a_drop` in `tests/simulation/test_open_seeds.py` is
an expected failure.
