# A new token was covered, or shown to the next user

**Found by** an independent tester (a model). The failover banner covered a new token and never went
away. A token that arrived after Sign out was shown to the next administrator.

**Cause.** Scrolling ignored the sticky banner, the page never returned to its replica, and calls
outlived their session. A call that got 401 could even be repeated with the next user's token.

**Fix.** Scrolling stops below the banner. The page probes its own replica and returns to it. Signing out
aborts every call.

**Test.** `tests/console/test_replicas.py`, in Chromium and Firefox:
`test_page_continues_with_another_replica`. Also `test_token_that_arrives_after_sign_out_is_not_shown`.

**Cost.** One probe per 2 s during a failover.
