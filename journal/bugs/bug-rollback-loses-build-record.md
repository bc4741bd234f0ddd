# `site erasure` missed a build whose record a rollback had lost

**Found by** an independent tester (a model).

**How it showed.** A publication was killed in another copy of the site's directory, and then all of the site's disks
returned to copies from just before it. `site erasure` printed "erased", and the build's rows remained.

**Cause.** A build's record is a file beside the log. Writing it did not advance the ledger's position, so the
coordinator had no evidence of the rollback.

**Fix.** Before it writes a row, each `site publish` and `site validate` logs a `load` event, and waits up to 1 s for the
coordinator to log it. The site then detects the rollback like any other, and `site restore` marks the builds as unknown.

**Test.** `test_rollback_that_loses_only_the_record_of_a_build_confirms_no_erasure` in `tests/site/test_erasure.py`.

**Cost and limits.** One audit record for each such command, and 1 s while the coordinator is unreachable. If it stays
unreachable until the rollback, the only evidence is the build itself, on the other machine.

**Rejected.** Marking the builds as unknown after every reboot, which looks the same as old disks: each later erasure
would need `--erased-machine`.
