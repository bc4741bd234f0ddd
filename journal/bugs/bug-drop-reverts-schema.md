# A drop reverted the schema and the vocabulary

**Found by** an independent tester (a model).

**Symptom.** After the drop of the only site whose snapshot had the newest schema, a histogram lost a cell and was charged
again. With a new vocabulary, the same request counted 100 for 200.

**Cause.** A network snapshot had the newest version among its members' snapshots, which can decrease.

**Fix.** `Dataset.min_schema_version` is the highest version that has been current, and no new current network snapshot
gets less. A superseded request's successor gets at least its predecessor's. The members' snapshots then no longer show the
version, so each signed decision names the schema (`NETWORK_SCHEMA_MARKER`), and a repair corrects the minimum and the
network snapshot from it. It is an entry of `inherited_contexts`, because a site of 0.7.0 would drop a new field, and
with it the signature's validity.

A wrong guess: `has_other_forms` assumed that an inherited form has a later version than its network snapshot. It can now
have an earlier one, so any dataset with two versions waits for the supersession sweep.

The property then found a second path: a drop that restored an earlier roster returned that roster's saved release, with the
older schema. Such a release no longer answers a body whose definitions have changed.

**Test.** `tests/coordinator/api/test_repeats_across_schemas.py`, with a seeded property over extensions, rotations, drops
and returns. The earlier property had only `cases` axes on patients' columns, which have restrictions.

**Cost.** About 40 bytes per decision in a dataset with several schema versions. A histogram that was last requested
before an extension was published no longer becomes free again at that site's drop.

## An earlier network snapshot becomes current again

**Symptom.** `site publish --make-current`, or a restore that lost a site's return and second drop, recreates an earlier
combination of snapshots. Its id keeps its version, so a request counted 100 for 200, and its charge rose from 50 to 100.

**Rejected.** Raising the id's version changes pinned counts. Admitting only unpinned requests under the later version
fails too: the console estimates without a pin and submits with one, and `pin_snapshot` pins the current id. Those bodies
equal a pin from before the extension byte for byte. So the later version needs another id, and an id hashes only the
roster, the lineage and the snapshots.

**Attempt** (eed2aa25 and a584171c, since removed). In a *renewal*, the coordinator proposes the active roster under a later version, and refuses new
releases on the outdated id with 503 meanwhile. The code for returning rosters then keeps old pins, idempotency keys and
pooled releases. It proposes nothing at a closed gate, where that would count as the repeat of a lost roster change.

A seeded property failed for 6 of its 12 seeds without the renewal, and passed 200 with it. 1,137 simulator seeds with extensions, drops and rollbacks never reached a renewal.

**Cost.** One roster version and one audit event per site. On real processes, a client that sent a request every 10 ms saw
no 503 (one run). While a member is down, new releases get 503 instead of 202. A vocabulary that is approved after a drop
now applies without a rotation.

## Four regressions of the renewal and of the vocabulary check

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| New releases got 503 until a steward approved a renewal. | The coordinator compared only K, but the steward's last approval was a withdrawn roster. | Both sides call `is_roster_covered`. The estimate lists the wait. |
| An undone publication raised a saved request's charge from 50 to 100. | A renewal kept a version that no request had used. | It needs `requested_schema_version`, which a request on the current network snapshot raises. |
| A restore that lost a renewal closed the gate, after a steward had set K to 0. | The sites had unpinned the restored roster. | If every member has pinned the renewal and no other later roster, the coordinator repeats it. |
| Backups and the status omitted a lost vocabulary that a pin needed. | A network snapshot can have a version that no unretired snapshot has. | Every version from the lowest snapshot's to the highest that has been current is in use. |

The last fix stays, with its test in `test_vocabulary_versions.py`.

**Cost.** A lost vocabulary that was ever published fails backups until it is uploaded again.

## Why the renewal was removed

A second independent tester (a model) found three more regressions, each with a coordinator's restore.

| Trigger | Effect |
|---|---|
| The backup has a pending renewal, which the operator then replaced with another change. | The renewal became active and opened the gate. New releases used a dropped site, or lacked an added one. |
| The restore loses a renewal, and the sites pin the earlier roster again. | A pooled statistic was charged again: 350 for 250. |
| One request had pinned an undone publication. | The repair caused a renewal, and a saved request counted 200 for 100 and was charged. |

Each needed another special case in the gate. And the renewal helped only if every member had a standing approval: waiting for manual
ones would let one steward's `--make-current` stop new releases for days. So it is removed.

## What stays open

An earlier network snapshot that becomes current again keeps its schema version. Two strict expected failures in
`test_repeats_across_schemas.py` show that, for `--make-current` and for a restore.

By reading, a repair leaves a lower version on a network snapshot on which sites prepared a release, but committed none.

A lead that did not hold: that a release which 0.7.0 superseded onto a newer schema is charged again. Its successor has a
subset of the same snapshots, and so no later version: 0 of 674 successors had one, after random drops and additions under rules 2.
