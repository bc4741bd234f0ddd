# The test of the stored 0.6.0 cluster passed on one machine only

**Found by** a developer (a model), on another machine: the new release waited for a check of the source files.

**Cause.** The test was wrong. This version logs the volume that holds an export. On another volume, a missing export may only be
unmounted, so the site rightly waits.

**Fix.** After it has checked the saved releases and ledgers, the test runs `site unwatch`, as a steward without the export would.
