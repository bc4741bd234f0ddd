# A site with a migrated store served nothing while one replica was down

**Found by** an independent tester (a model).

**How it showed.** A site with two columns was upgraded from 0.4.0 with one replica down, and releases
waited. With any schema, so did those of a site that restarted without one replica after a disk replacement.

**Cause.** Copies with equal bytes do not confirm each other, and
[an unconfirmed store needs every peer](bug-disputed-store-served-after-restart.md) after each start.
Independent migrations were assumed to differ, but are equal if the sort key covers every column.

**Fix.** A marker beside the store lifts that wait. It is written after a verified rewrite of a store that was
built from the source, after a confirmation, and once every peer has shown equal rows. The comparison still
runs, and can still dispute the store. A leader also no longer picks a successor whose store waits for a peer.

**Test.** `test_compared_store_is_scanned_after_a_restart_without_one_replica` in
`tests/site/test_store_comparison.py`, and `test_only_a_rewrite_of_an_original_build_is_trusted` in
`tests/compatibility/test_store_migration.py`.

**Limits.** Equal copies that 0.4.0 or 0.5.0 migrated need every replica once after the upgrade, and so does
a replica that has just fetched its copy.

**Further faults,** found by a second tester (a model). Both tests are in `tests/site/test_store_comparison.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A disputed store published 700 for 1,000 after a restart without the replica that contradicted it. | The marker outlasted the dispute. | A dispute or refutation deletes it. |
| After a restart with one replica paused, a request for the first of 8 migrated snapshots waited 50 s. | Each comparison waited 10 s for that replica. | A pass over the stores skips a peer after its first timeout. |

**Superseded.** The comparison between peers, and its tests, gave way to a [recorded origin](../store-provenance.md).
