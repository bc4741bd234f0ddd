# The coordinator's signing key has its own secret, in new networks only

## Problem

The MACs of log positions, decisions and payers used a key derived from the first administrator's token hash, the only secret
in the genesis file. Only the coordinator verifies them, so no site has to learn a key. The difficulty is a rollback: a log
must recognize what any lost history has signed, or it takes a true position for a forgery and misses its own rollback.

## Design

A new network's genesis file has a random secret, which never enters the log. Every replica and backup has that file, so all histories
have one key, and a signature that fails is a forgery. A network from before 0.8.0 keeps its key. Neither key can be replaced.

## The attempt for upgraded networks

279bf9ed logged a second key once the group had rules version 3. Each signature had a MAC by either key, in the existing fields. A log with
the key required both, except from a site that had yet to report or be repaired at the adoption. The secret was a hash of `authority.key`, or
random on a machine without that file. Its tests and a rolling upgrade passed. An independent tester (a model) then showed two losses on real processes:

| History | Loss |
|---|---|
| The coordinator returns to disks from before the upgrade, adopts another random key, and returns to disks from after it. | No epoch started. 7 of 10 releases got 404, and a quota showed 3 of 10. |
| A backup from 0.7.0 is restored, and a site that joined after it is invited again. | That site's true decisions were rejected. A quota fell from 10 to 0. |

The author had listed both as remaining limits, and guessed wrongly that they were rare and mild. The first needs only the layout that `docs/deployment.md` prescribes.
The adoption was removed, because a missed rollback after an ordinary fault is worse than a forgery that needs a cheating site with a leaked token.

## Options

Apart from 279bf9ed, each was judged by reading.

| Option | Result |
|---|---|
| Also accept the old MAC in a cold start check, in an epoch, and from each site that joins | It covers both histories. But a forger then only waits for a reboot, and a site that `confirm-sites` skipped under 0.7.0 still returns a true old signature later. |
| Start an epoch if two sites report the same unverifiable fence | A lost position can be at one site only. |
| Stop at an unverifiable position, and ask the operator | The forger then stops the network instead, and the operator cannot tell either. |
| A new key file | The operator must copy it to every machine during a rolling upgrade, and older backups lack it. |
| Only a key derived from `authority.key` | A replica's machine need not have that file, and `--replace-authority` deletes it. |

The token's holder can produce every byte that a lost history of 0.7.0 could have signed. So the old key can be refused only once no such history can return,
which the coordinator cannot observe. What is left to try is an operator's command that states it, after every site was repaired and the older backups and images were
deleted, and that writes one secret into every genesis file.

`test_token_starts_no_epoch_in_an_upgraded_network` in `tests/coordinator/recovery/test_signing_key.py` is expected to fail.
