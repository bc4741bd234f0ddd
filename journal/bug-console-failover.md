# The console did not fail over around restarts

**Found by** an independent tester (a model). A page that loaded while its replica was alone never used
the others, and restarted replicas refused the page of a stopped one.

**Cause.** Replicas kept each other's API addresses only in memory, and a page's CSP is fixed when it
loads.

**Fix.** Replicas save the addresses in `replica-origins.json` and pass on all that they know. A page
reloads at its next navigation if its replica has learnt of another, unless a new token is on display.

**Test.** `tests/console/test_replicas.py`, in Chromium and Firefox:
`test_restarted_replicas_know_the_origins_of_stopped_ones`,
`test_page_learns_of_replicas_that_were_unknown_when_it_loaded`.

**Cost.** One `HEAD` request per navigation.

A page still cannot fail over if its replica had never reached a peer when it loaded, and stops before
the next navigation. A wildcard in `connect-src` would cover that, but let a script send the token
anywhere.
