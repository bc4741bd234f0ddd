# After `site restore`, an intact store was ignored and then deleted

**Found by** an independent tester (a model). The ledger lost the publication of s2 while replicas kept
its store. After the restore, releases got `data_drift`, and an hour after the upload the replicas deleted
the only rows. Before that, `site retire` and `site erasure` succeeded and left the store.

**Cause.** A store is named by its fingerprint. The coordinator held only the binding, a keyed digest of it,
so the restored snapshot had no fingerprint and its store looked abandoned. `erasure_count` was lost too.

**Fix.** The view that a site reports now has each fingerprint, encrypted under a key derived from the noise
key, and `erasure_count`. `Resume` decrypts the fingerprint and accepts it only if it matches the binding.

The other design was to have each replica compare its stores' manifests with the bindings. It needs a second
log entry whenever a replica that was down returns, and every deletion and erasure must allow for the time in
between. With the encrypted copy, one entry makes the state equal to the lost one.

**Tests.** `tests/site/test_site_restore.py` (the first two), and
`test_store_that_outlived_its_publication_is_used_and_erased` in `tests/recovery/test_site_backups.py`.

**Cost.** 34 bytes per snapshot in a site's event. An upgraded site logs one `upgrade` audit event, so that
the coordinator gets the new fields at once.
