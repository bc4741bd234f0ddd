# A replica that had just started refused the other replicas' pages

**Found by** a full CI run at a load average of 100. `test_restarted_replicas_know_the_origins_of_stopped_ones` logged that the preflight of `GET /v1/sign-on` had no
`Access-Control-Allow-Origin` header.

**Cause.** A front end accepted connections at once, but got the replicas' origins only with the reply to its first report. Until then
its list was empty, although the replica had read its saved origins.

**Fix.** It accepts connections after that reply. They wait in the listening socket's backlog meanwhile.

**Tests.** `test_connections_are_served_only_with_the_replica_origins` fails without the fix. A second console test
could log the same error: `test_page_learns_of_replicas_that_were_unknown_when_it_loaded` deletes the saved
origins while the page retries that call. That test now answers the call itself.
