# A rewritten store is scanned only if its origin is recorded

**Problem.** Version 0.6.0 inferred from its peers whether an earlier [rewrite had lost data](bugs/bug-migration-read-error.md),
with six verdicts, a marker and a cached checksum. At a site with no contradicting copy, 29 of 122 wrong stores were still
scanned.

| Option | Result |
|---|---|
| More invariants | Changed values give the rows of another valid table, so no check can find them. |
| Count copies with different bytes as independent | Two rewrites of one fetched, wrong store differ in bytes. Independent rewrites of a narrow table do not. |
| Trust 0.6.0's marker of a verified rewrite | It wrote the same marker after equal copies, and at a site of one replica. |
| Refuse every such store | A snapshot whose source is gone could never be used again. |
| **Refuse it until a publication or the steward's acceptance** | Chosen. |

Only the last was built. The data file's name records the origin. The manifest's checksum covers it and every transfer
copies it, so no format changed. An unproven store takes the existing path of a damaged one: the replica fetches a
proven copy, or the site refuses. The comparison now runs once, in `cluster accept-store`, and can only refuse.

**Cost.** A snapshot that was published with 0.4.0 or earlier, and rewritten by 0.4.0 to 0.6.0, needs one command after
the upgrade, even if it is correct. Until then no empty replica can copy it.

**Test.** `tests/site/test_inconsistent_store.py` and `tests/compatibility/test_store_migration.py`.
