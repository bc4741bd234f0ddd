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

## What stays open

If `site publish --make-current` recreates an earlier combination of snapshots, that network snapshot's id is the same, and
it keeps its version until any site rotates. An id has to keep its meaning, since analysts pin it: raising its version
would change pinned counts, and charge again for every histogram that was drawn on it. A look-up of each body under the
later version is possible, and was not built; restrictions, margins, axis orders and estimates all read the network
snapshot's version. A strict expected failure shows it.

By reading, a repair leaves a lower version on a network snapshot on which sites prepared a release, but committed none.

A restore that loses a site's return and second drop has the same effect: the backup's network snapshot is current again. It
was not attempted. Unpinned requests could be admitted under the later version, as [old pins](bug-pin-and-vocabulary.md) are
under an earlier one, but a pin on that id would then inherit their form, and count other codes than before. A strict
expected failure shows it.
