# A repair ignores vocabularies and event tables

Found by independent testers (models), in four scripts.

| How it showed | Cause | Fix |
|---|---|---|
| After versions with vocabularies A, B and A, a pinned repeat got 200 for 400, and was charged again. | The repair identified versions by digest. It knew the third, and so made the second an alias of the first. | If the coordinator's versions are a prefix of the site's, the others are appended by number. |
| A restored site could not compute 41 of 41 releases after a vocabulary update. | Its repeat had no schema version, and used the latest vocabulary. | It tries each approved one. A code set's digest shows which fits. |
| An event table that was declared differently during an epoch lost a release, and halted the dataset. | The guard counted only the patients' columns. | It covers event tables and the vocabulary, and a cold start too. |
| A lost vocabulary superseded the newer one that the operator had pinned before the repair. | The repair appended it as the latest. | That guard refuses the pin. If a dropped site reports later, the operator's vocabulary is appended again. |

Sending the schema version with the repeat was rejected: it needs a new message, and the rollback can have lost that version too.

A schema of a site that was dropped before it reported can still become an alias of a version with another vocabulary. Its releases are recovered
with their own bytes, and their roster accepts no new request.

**Test.** `tests/coordinator/recovery/repair/test_event_schemas.py`
