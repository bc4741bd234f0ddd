# A drop refused requests that shared a release, and their reworded retries

**Found by** independent testers (models). No released version had either fault.

**How it showed.** A pooled margin and its explicit cost shared a pending release, and a drop gave both
`snapshot_retired`. A keyed retry with `age > 64` for `age >= 65` got it for good, although the release was charged.

**Cause.** A redirect had one target, and recognized a request by the hash of its text.

**Fix.** An open request records who sent each body, and each body has its own group of idempotency keys. Bodies that
differ on the new snapshot become separate requests. A `POST` follows the redirect by its body, and a poll by its
analyst. An unknown spelling is canonicalized for the redirect's snapshot, and is accepted if that gives a target.

**Test.** `tests/coordinator/test_split_requests.py`. It replaces two tests that expected the refusal.

**Cost.** A poll has no body, so an analyst who sent two of the requests gets `release_split`, and must send each
again. So does the sender of a spelling beyond the 16 that a request stores, which used to end the release for
everybody. The Python client sends the request again by itself.

**What failed.** An independent tester (a model) found that a waiting `POST` of such a spelling still got
`snapshot_retired`. It now gets `release_split` too. The drop had also released its key, so after a rotation it was
drawn and charged again. The key then followed the first successor, which another tester (a model) showed to be
wrong if the spelling needs its own release: see `bug-unstored-spelling-keeps-key.md`.

**Found on the way.** A successor lost `requires_charged_draws`, so a request that had been refused before a restore
could be charged after a drop. `tests/coordinator/test_supersession.py` shows it.
