# One gate while the coordinator's state may be outdated

## Problem

Eight bugs had one cause: after a reboot or a rollback, each endpoint decided by itself whether it could trust the state. A cold start
admitted requests and deferred cancellations, an epoch refused requests, only `GET` hid unknown ids, and nothing covered a lost roster change.

## Options

| Option | Outcome |
|---|---|
| Keep admitting during a cold start, and release the key of a request that the epoch aborts. | Rejected. A key from before the copy of the disks must keep its snapshot, so the log would need another kind of key. |
| Apply deferred cancellations at the last report, and free their keys in the epoch's sweep. | Rejected. It adds a sweep and keeps the state that caused three of the bugs. |
| One predicate per dataset, and 503 for whatever could depend on lost entries. | Chosen. Clients already repeat a 503. |

The gate (`admission/gate.py`) only reads replicated state, so the API applies it during a rolling upgrade too. From rules version 3 the state
machine repeats the test, for an entry that was proposed just before the gate closed. The router turns every 404 into 503, so a new endpoint cannot
forget that. A revocation must work at once, so only its sweep waits.

## Cost in availability

- After a reboot, a new request is not queued. A `POST` waits up to 30 s for the members' reports, and then gets 503. It could not have started earlier.
- An unknown or refused id has no dataset, so it gets 503 while any dataset's gate is closed.
- A cancellation waits until one of its sites has logged a later position. The leader asks for that site's status in 100 ms. With all of its
  sites down, the request is cancelled, but the call gets 503.
- An invalid request gets 503 until the members have reported, since a lost schema version can have its columns.

The first version also converted the 404s of sign-on, which need no token, and so disclosed the names of sites. They bypass the gate.
