# Repairs failed on an overloaded machine

**Found by** an earlier test run, whose cause was not recorded.

**How it showed.** Concurrent `reconcile --repair` commands exited 1. It repeats with eight commands and every replica on one core,
if each replica is also stopped for up to 4 s at a time: "committed releases are not recovered: these sites must be connected and serving".

**Cause.** A query had 30 s, but only 5 s from its start if, at any check, a site's latest status was over 3.5 s old. So one late
status ended it, although the site was connected. Also, a run reported "0 committed releases are not recovered" if its query had
failed and a concurrent run had recovered them.

**Fix.** A connected site always gets 30 s, and the 5 s count from its disconnection. A count of 0 is no problem.

**Test.** `test_recovery_waits_for_a_connected_site_whose_status_is_late`. On real processes, 19 of 24 commands failed before, and 4 of 24 after, for the cause under "What remains".

**Wrong guess.** Concurrency alone, on one core, failed none of 24 commands.

**Cost.** A repair takes up to 30 s per query, not 5 s, to report a site that hangs with its connection open.

**What remains.** A command still exits 1, with "no answer", if its own site or the coordinator does not answer in time for all of `--timeout`.
