# `cluster restart` upgraded every replica although none could rewrite its store

**Found by.** An independent tester (a model).

**Symptom.** With too little disk space for the rewrite of a 0.7.0 event store, the command exited 0. The group could not return
to 0.7.0, every new release waited, and the site's state was `serving`.

**Cause.** A copy that awaits its rewrite is intact, so that peers can fetch it. The status reported that as usable.

**Fix.** The status omits it until it is rewritten, so the replica is `recovering`, and the restart stops at the first one with its
problems. A leader whose rewrite has failed reports `store_missing`.

**Test.** `tests/site/test_store_services.py`, `test_store_whose_migration_fails_is_not_reported_as_usable`.

**Cost.** None.
