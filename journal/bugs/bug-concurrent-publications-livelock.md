# Concurrent publications evicted each other's source checks

**Found by** an independent tester (a model).

**How it showed.** With four publications of 300 MB for one dataset, a replica reached 100 threads
before any had finished, also on 0.5.0.

**Cause.** A replica kept two unbound checks per dataset. Each poll evicted another publication's
check, and started a new hash.

**Fix.** A check stays while its caller polls for a result.

**Test.** `test_concurrent_publications_each_hash_their_sources_once` in
`tests/site/test_store_services.py`.

**Cost and limits.** A killed publication leaves an idle thread until a later publication.
