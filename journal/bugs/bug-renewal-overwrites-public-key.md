# A renewal overwrote the key of a public API certificate

**Found by** an independent tester (a model), by reading, and reproduced by the test below.

**Cause.** `certificates renew` skips an API certificate from another authority, but took one that it could not
parse for its own, and replaced the key too. `cluster restart` did not check the API certificate first.

**Fix.** The group's own key files hold a copy of their certificate, which decides. Otherwise both files stay, with a
warning that names the remedy. A restart and a backup first load the API certificate.

**Test.** `test_renewal_keeps_the_key_of_a_damaged_public_api_certificate` in `tests/recovery/test_certificates.py`.

The same check took the group's own certificate for a public one once its authority was dropped, and never renewed it. It now
compares the subject (`test_api_certificate_from_a_dropped_authority_is_renewed`).
