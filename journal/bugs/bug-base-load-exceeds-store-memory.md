# Loading a snapshot's patient columns evicted no event table

**Found by** an independent tester (a model), on a running site.

**How it showed.** With `store_memory_mib = 150`, a dataset with events and then one without left the replica 226 MiB larger.

**Cause.** Only a request for a table that was not in memory evicted anything.

**Fix.** Every load counts against the limit from its start, and first evicts tables without readers. A table that had readers is
evicted when a later request ends. A request now registers as a reader before it loads, or a concurrent load of patient columns could
discard the tables that it already has.

Using the requests' eviction for patient columns was rejected: it waits for readers and loads, so a release without events would wait
for another request's events.

**Tests.** The last three of `tests/store/test_table_cache.py`.
