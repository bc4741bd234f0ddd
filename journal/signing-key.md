# The coordinator's signing key has its own secret

## Problem

The MACs of log positions, decisions and payers used a key derived from the first administrator's token hash, the only secret
in the genesis file. Only the coordinator verifies them, so no site has to learn a key. The difficulty is a rollback: a log
from before a new key must still recognize what was signed after it, or it takes a true position for a forgery and misses its
own rollback.

## Design

A new network's genesis file has a random secret, which never enters the log. Nothing else changes for it.

An upgraded network logs `AdoptSigningKey` once it has rules version 3 and has tested one site's position. From then on each
signature has two MACs, in the existing fields, so that sites of 0.7.0 store both:

| Signed | By the genesis key | By the logged key |
|---|---|---|
| Position | `signature`, 16 bytes | The last 8 bytes of `chain_hash`; later segments have a hash of 8 bytes |
| Decision, payer | The first 8 bytes of `signature` | The last 8 |

A log without the key checks the first MAC. A log with it requires both, except:

- from a site that had yet to report or be repaired at the adoption, until it has. It can hold signatures of a lost history.
- for the decision of an attempt that started before the adoption and that a drop left unsettled, with its own release id.

## Options

| Option | Result |
|---|---|
| A new key file | The operator must copy it to every machine during a rolling upgrade, and older backups lack it. |
| Only a key derived from `authority.key` | The first plan. Every backup has that file, but a replica's machine need not, and `--replace-authority` deletes it. It needed a copy of the key per replica, and still missed a rollback on a machine that lacked both. |
| Only a random key in the log | Old disks miss their rollback. |
| Splitting a position's `signature` too | Machine images from before the upgrade run 0.7.0, which would reject every later position. That is the likeliest rollback after an upgrade. |
| Accepting the old MAC for any attempt number below the adoption | A forger chooses the number. |
| Adopting in the entry that raises the rules | A log without sites would trust none of those that join it again. |

The logged secret is a hash of `authority.key` if the leader's machine has that file, and otherwise random. With the former,
two histories that diverged before the adoption get the same key.

## Cost and what remains

One entry, and a second MAC per signature in upgraded networks. A forger who has the token must guess 64 bits online.

- A token's holder can forge during the exceptions above. That is unavoidable for true signatures of 0.7.0, which it could have made.
- A site that joined after a backup from 0.7.0 is unknown at the adoption. Its lost commits from 0.7.0 count as unsigned, so they need a
  second site's report.
- If the two histories' keys differ, disks of the first that return after the second has run do not notice their rollback.
  Neither does a log whose `confirm-sites` under 0.7.0 skipped the only site with a lost position, if that site returns after the adoption.
- Neither key can be replaced.
