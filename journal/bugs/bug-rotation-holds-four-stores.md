# A rotation held four stores

**Found by** an independent tester (a model): `derived/rotation_exceeds_store_memory`.

**Symptom.** With pinned requests on two earlier snapshots, a publication took a replica to 536 MB, for stores of 126 MB.

**Cause.** Only a scan freed earlier stores, and the load of a new current store did not. The previous snapshot also counted as
current until its own next check.

**Fix.** Every load first frees earlier stores, including the one before a rotation with events. A dataset has one current store.

**Test.** `test_rotation_keeps_at_most_two_stores_beside_the_current_one` in `tests/site/test_stores.py`

**Cost.** After a rotation, a pinned request may load its store once more.
