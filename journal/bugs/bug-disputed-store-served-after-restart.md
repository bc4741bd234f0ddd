# A wrongly migrated store was served after a restart

**Found by** a developer (a model), from a tester's lead that such a store may spread to peers.

**How it showed.** Three replicas had migrated stores with different rows, and rightly scanned none.
One lost its store, and the site restarted without the third. A release then published 7 for 10.

**Cause.** One peer's answer was enough to scan an unconfirmed store, even if that peer had no copy,
or had fetched this one. A disputed store was also offered to peers, so replacing disks could
overwrite every copy that contradicted it.

**Fix.** An unconfirmed store is scanned only once every peer has answered and none contradicts it.
Until then the status says so, and publishing the snapshot again replaces the store. A disputed store
is not offered.

**Test.** `test_wrongly_migrated_store_is_replaced_or_not_scanned` in
`tests/site/test_store_comparison.py`, and `test_disputed_store_is_not_offered_to_peers` in
`tests/site/test_stores.py`.

**Cost and limits.** If a site's running replicas hold copies of one migration, a replica that
restarts scans nothing until the absent one answers, unless it has a
[trust marker](bug-migrated-store-needs-every-replica.md). A peer that has yet to migrate its own store
answers without a checksum, so it can contradict a copy only after its migration.

**Rejected.** Saving the verdict on disk would not cover a replica that is absent from the first start.

**Superseded.** The comparison between peers, and its tests, gave way to a [recorded origin](../store-provenance.md).
