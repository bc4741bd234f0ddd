# New token changed the expiry

**Found by** an independent tester (a model). After Revoke or an expiry, the new token never expired. An
expiry at 1:00 became 23:59.

**Cause.** Revoking erased the expiry. The field was empty for a past date, and held no time of day.

**Fix.** The API's revocation carries the current expiry in its existing field, so old entries replay as
before. An unchanged date sends the exact old time, and a past one must be changed or cleared.

**Test.** `tests/console/test_analysts.py`, in Chromium and Firefox:
`test_new_token_keeps_the_exact_expiry`, `test_expired_token_is_not_replaced_until_an_expiry_is_chosen`.

**Cost.** None. The expiry of a token that 0.5.0 revoked is lost.
