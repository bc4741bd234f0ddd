# A read error during a migration dropped rows

## How it showed

An independent tester (a model) failed one read of an old store, and that replica published 45,890
for 70,381.

## Cause

`np.fromfile` returns a shorter array after an error. The new file was hashed as it was, and never
compared with the old one.

## Fix

The migration decodes a copy in memory that it has hashed. It reads the new file back from the
device, and compares vocabularies, zones and an order-independent hash of the rows before it deletes
the old one.

Stores that earlier versions migrated may already be wrong, so replicas compare that hash before
they scan a migrated store. If they differ, only a copy built from the source decides. Without
one the store is not scanned, and publishing it again replaces it.

## Test

`tests/compatibility/test_store_migration.py`, which also fails each open, read, write, sync and
rename in turn, and `tests/site/test_store_comparison.py`.

## Cost

Measured on a 32-core machine at a load average of about 40, alternately with 0.5.0, on 4 million
synthetic rows (a store of 112 MiB). A migration takes 18.1 to 19.3 s instead of 9.7 to 11.2, and
462 MiB instead of 255.

## Rejected, and what remains

A plain majority of replicas was rejected: a peer may have fetched the wrong store, and the two
would overwrite the only right one. A site with one replica, or whose copies all descend from one
migration, has nothing to compare.

A majority of copies with different bytes failed too, as a second tester (a model) showed with the
released versions. A peer fetched a wrong store of 0.4.0, and the next migration gave each copy its
own layout. The two overwrote the correct one, and the site published 46,034 for 70,381. Version 0.5.0
recorded no origin, so any difference is now a dispute, and two equal copies are compared with the third
until it answers. The cost: one wrong copy of three needs a new publication too, and a paused peer
delays the first scan after a start by its 10 s timeout.

A peer that was still migrating counted as having no copy. A store that had lost rows finished first,
got the leadership, and was scanned until the next comparison. A store without a trust marker now waits
for each running peer's first attempt to migrate, so a full disk there does not stop releases.

Two copies of one wrong migration were scanned if they started while the third replica was down, even after a dispute,
because different bytes counted as independent evidence. A store that an earlier version migrated now needs every
peer's answer once. The cost: its releases wait if a replica is down at the first start after the upgrade.

## Without a copy to compare

A wrong store was scanned at a site of one replica, or if every copy descended from it. But a short read usually
leaves a store that no load can build: its vocabulary has a repeated code or one that no row has, or it has fewer rows
than its manifest. Every loader since 0.1.0 lists only codes that occur. Such a store now counts as damaged, and
contradicts no peer. The cost: a site of one replica also decodes a migrated store once before its first scan.

The released versions migrated 100,000 synthetic rows, with reads that stop at one of 60 pages:

| Versions | Wrong stores | Not scanned | Still scanned | Correct stores refused |
|---|---|---|---|---|
| 0.4.0, 0.5.0 | 31 | 31 | 0 | 0 of 4 |
| 0.3.0, 0.5.0 | 30 | 19 | 11 | 0 of 5 |
| 0.3.0, 0.4.0 | 30 | 24 | 6 | 0 of 5 |
| 0.3.0, 0.4.0, 0.5.0 | 31 | 19 | 12 | 0 of 5 |

The rest is open, and no check of the replica's files can find it. Changed values of a scalar column, or lost codes
that other rows have too, give the rows of another valid table. The old file is deleted, and the fingerprint covers
the keys, which no store holds. Refusing every such store would break the promise that an upgrade needs no source.
Publishing the source again replaces the store. `tests/site/test_inconsistent_store.py` shows both cases.

**Superseded.** The comparison between peers, and its tests, gave way to a [recorded origin](../store-provenance.md).
