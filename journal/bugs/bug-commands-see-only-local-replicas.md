# Commands saw only the replicas whose directories were on their machine

**Found by** an independent tester (a model). With one replica's directory per machine, as under systemd, a backup
succeeded but restored a group of one replica in three, and an invitation listed one coordinator. Nearby finds: a
stale `authority.key` issued invalid certificates, a lost `admin.key` blocked the replacement of an authority, and
a rejoining site was not told to trust the coordinator's new authority.

**Cause.** `list_nodes` reads the local `node.toml` files, and was used as the group's membership.

**Fix.** `list_members` adds the other peers. Status, restart, backup, resync and replace use it. A backup and an
invitation ask the running replicas for their addresses, and a restore creates the missing directories with new
certificates. For a backup of an earlier version, a missing coordinator's ports are inferred, and `cluster replace`
corrects them.

**Test.** `test_machine_with_only_its_own_replica_backs_up_and_invites_for_all`, and
`test_admin_key_that_was_lost_with_the_authority_key_is_issued_again`.

**Not fixable.** A backup from before an authority's replacement trusts the old authority. Nothing in it can show
the replacement, and the other side, which knows, rightly refuses the connection. The restore says so and asks.
