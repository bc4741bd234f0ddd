# Commands failed after a coordinator replica got another group port

**Found by** an independent tester (a model).

**How it showed.** After `cluster replace --address`, on a machine with only that replica's directory, `cluster up`
failed with "got '127.0.0.1:-27070'". Every command that lists the group's members uses the same code.

**Cause.** A remote replica's site port was inferred from the difference of the group ports. A replacement can change
the group port, and keeps the site port.

**Fix.** The site port follows from the replica's index, as `init` assigns it, and stays in the valid range.

**Test.** `tests/cluster/test_inferred_addresses.py`.

**Limit.** For a replica that is down and has no local directory, these ports remain a guess. Pass `--site-address`
and `--api-address` to replace one whose ports are not those of `init`.
