# A revoked token's waiting call got later values

**Found by** an independent tester (a model): `ledger/revoked_long_poll_gets_document`. A call waited for a release that another analyst had
requested too, and got it 12 s after its token's revocation.

**Cause.** The token was checked only when the call started.

**Fix.** It is checked again after each wait. That needs no read barrier: a replica that has applied the publication has applied every earlier
revocation. The same check covers an expired or replaced token, and a session that has signed out.

**Test.** `test_waiting_call_of_a_revoked_token_gets_no_document`

The first fix answered a waiting `POST` with 401. The fault run then found a published release whose only calls had been rejected, since an expiry
cancels nothing. So that `POST` gets 202 with the id, and the next poll gets 401.
The second fix returned that 202 at once, and an independent tester (a model) found that it left the key unbound and lacked `Axis-Indexes`. Now a
`POST` ends as for any caller, and only its document is replaced by the 202.
