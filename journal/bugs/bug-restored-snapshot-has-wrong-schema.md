# A restored snapshot was bound to a schema by number

**Found by** an independent tester (a model). Both sides lost schema version 2, and the operator repeated the
extension in two steps. The snapshot then had the smaller schema, and its unchanged file could not be published.

**Cause.** The restore copied the version number from the coordinator's view of the site.

**Fix.** It looks the version up by digest. If the site lacks that schema, the snapshot keeps the digest and
has version 0, which serves nothing, until the steward approves the schema again. The status says so.

**Test.** `test_restored_snapshot_is_bound_to_its_schema_by_digest` in `tests/coordinator/test_successive_restores.py`.

**Cost.** If the operator never repeats that exact schema, the steward publishes under a new snapshot id.
