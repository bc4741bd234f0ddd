# The console did not fail over around restarts

**Found by** an independent tester (a model). A page that loaded while its replica was alone never used
the others, and restarted replicas refused the page of a stopped one.

**Cause.** Replicas kept each other's API addresses only in memory, and a page's CSP is fixed when it
loads.

**Fix.** Replicas save the addresses in `replica-origins.json` and pass on all that they know. A page polls its
replica for new addresses, and calls those through a worker (`api/relay.js`), which gets a CSP of its own
when it starts.

**Test.** `tests/console/test_replicas.py`, in Chromium and Firefox:
`test_restarted_replicas_know_the_origins_of_stopped_ones`,
`test_page_learns_of_replicas_that_were_unknown_when_it_loaded`.

**Cost.** One `HEAD` request per page every 2 s, so a page learns of a replica up to 2 s after its own does, or later
if the browser throttles a hidden tab. The CSP allows one Trusted Types policy, which creates only the worker's URL.

**What failed.** The first fix reloaded the page at its next navigation, which is too late if the replica stops
before that. A reload at any other time would lose input and new tokens. A wildcard in `connect-src` would let a
script send the token anywhere.
