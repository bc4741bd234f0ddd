# Fields that an older replica cannot decode

Version 0.8.0 adds fields to over 20 released types. Decoders reject unknown fields, and msgspec encodes a positional
field even at its default, with or without `omit_defaults`.

| Option | Outcome |
|---|---|
| A subclass with a new tag, as [planned](protocol-versions.md) | Impossible for `Policy`, `ChargedStatistics` and `CommitRecord`: they have no tag, and are nested in others |
| `UNSET` in the state | Every reader of the field would need a second case |
| A version argument for every encoder | Signatures and records need the old bytes under version 8 too |
| A marker, and an encoder that omits a marked field at its default | Chosen |

A value without anything new thus has the bytes of 0.7.0, wherever it is encoded. Only two things need the version:
what sets a field, and `reset_added_fields` at the few places where a message leaves. An old reader then gets none of the
hints, and behaves as its own version did.

The omission runs in Python. A type without a marked field skips it, as does a checkpoint under rules 3.

## How the differences were found

| Method | Extent | Differences left |
|---|---|---|
| Type descriptions of both versions | Every struct that replicas send or store | 0 |
| Logs of the simulator of 0.7.0, applied by 0.8.0; records and state after each entry | 400 seeds, 68,973 entries | 0 |
| Logs of this simulator under version 7, applied by 0.7.0 | 300 seeds, 54,985 entries | 0 |
| Definitions of generated requests | 2,387 with events, 3,200 without | 0 |
| Simulated upgrades during rollbacks, restores and drops | 17 presets, 20 seeds each | 0 |

The simulator of 0.7.0 cancels nothing, which is why the third row exists.

## What the runs on real processes showed

- A site's last 0.7.0 replica never caught up after a wipe: it cannot verify the event stores that its peers had
  rewritten. It catches up once it is upgraded. Keeping both layouts until version 8 would double the disk space.
- The checker reported keys that a cancellation had not freed. That is the behaviour of rules 2 for a shared request, so
  the load reuses such a key only after the coordinator's upgrade.
- At 15 sessions a second, one call of the Python client exceeded its 20 s. Requests with events and large ones had been
  waiting for 7 s and more since the start, so the upgrade was not the cause. The test's timeout was raised to 120 s, which
  was wrong, and is 20 s again. A 0.7.0 coordinator runs one heavy release per analyst at a time, so a large one queues behind the
  delays of those with events. 0.8.0 has a lane for events. The slowest call of the client, in one run each on 2 sites and 3 cores:

  | Sessions a second | Coordinator upgraded first | Coordinator upgraded last |
  |---|---|---|
  | 5, as in the test | 1.2 s | 2.0 s |
  | 15 | 1.1 s | 10.4 s, before the coordinator's upgrade |
