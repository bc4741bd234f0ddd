# `1e+05` and `100000` were two patients

**Found by.** An independent tester (a model).

**Symptom.** R writes round ids with an exponent, so a patient in two parts counted twice.

**Cause.** No spelling rule handled an exponent.

**Fix.** The check of spellings expands it, also where all keys have one width. The stored fingerprint
still uses the key as written, so no snapshot changes.

**Test.** `tests/store/test_misreads.py`, `test_key_with_an_exponent_is_a_spelling`.

**Cost.** None.
