# A refused retry kept its idempotency key

**Found by** a model, as a lead from reading the code. It was then reproduced on real processes.

**How it showed.** Ada and another analyst shared a pending release. A site blocked Ada, and the release continued for the other.
Her retry got `site_policy`, but another request with the same key then got `idempotency_conflict`. Nothing was charged to her,
and the release was published only because the other analyst had requested it.

**Cause.** Only the refusal of the whole request released its keys.

**Fix.** A final refusal to join or open a request releases that call's key.

**Test.** `test_refused_retry_releases_only_its_own_key` in `tests/coordinator/test_requesters.py`.
