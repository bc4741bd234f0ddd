# A repair skipped a lost commit, because the archived positions advanced during its run

**Found by.** The simulator: seed 66005404 of `outages_with_rollback` at 2e3eecd5. No released version has it.

**Symptom.** A published release stayed unknown after the repair, with no reported failure.

**Cause.** A returning site's commit was compared with `last_archived_attempt`, and was later. Both that number and the other
site's `archived_position` then advanced, so the same run read that site from beyond its commit.

**Fix.** A `CommitReader` copies the number and the positions when it is created.

**Test.** `test_positions_that_advance_during_a_run_skip_no_more_events`. The seed passes, and reads that site from event 8 instead of 49.

**Cost.** None.
