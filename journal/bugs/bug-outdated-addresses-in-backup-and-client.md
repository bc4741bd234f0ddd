# A site's backup and `client.toml` kept a replaced coordinator's address

**Found by** an independent tester (a model).

**Causes.** A site's backup took each replica's `[coordinators]` from the local copy of its `node.toml`, which nothing updates if
that replica runs elsewhere. `cluster replace` changed `node.toml` before `client.toml`, so after a disk error between them, its
repeat no longer knew which URL to replace.

**Fixes.** In a backup, a replica that does not run on this machine gets the addresses of one that does. `cluster replace` writes
`client.toml` first.

**Tests.** The last two of `tests/recovery/test_outdated_addresses.py`.

**A repeat with another address.** If `node.toml` could not be written, `client.toml` then kept the first one. Replacing an
unknown URL would destroy a user's own, so the same write now records the URL by replica name, under `[replaced_urls]`.

**Cost.** A restore does not keep addresses that a steward had set for one remote or stopped replica alone.
