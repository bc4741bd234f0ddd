# An unverified email address named an account

**Found by** an independent tester (a model). No released version had it.

**Cause.** If the ID token had the email and the groups, the userinfo endpoint was not called, so an
`email_verified: false` that only it held was ignored.

**Fix.** With `--name-claim email`, `email_verified` is one of the claims whose absence causes that call.

**Test.** `test_email_names_an_account_only_if_verified`.
