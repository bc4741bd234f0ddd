# Commands took addresses from unused copies of `node.toml`

**Found by** an independent tester (a model).

**How it showed.** Each machine had a full copy of the group's directory, and a replica was replaced from one of them.
A second `cluster replace`, on another machine, wrote the first replica's old address into every file, and the group
elected no leader. A backup from that machine restored a replica that bound its old address. `network invite`,
`cluster reset-token --config` and a renewed API certificate had the old address too.

**Cause.** Each command trusted the local `node.toml` of a replica that runs elsewhere. Nothing updates that copy.

**Fix.** `list_members` takes the group addresses from `group.toml`. A coordinator's site and API addresses come from
the running replica. An invitation is refused if a replica is down and its local copy disagrees with `group.toml`.
Since `group.toml` can be outdated too, `cluster replace` first compares it with the saved configuration of each running
replica, and refuses if they differ.

`cluster replace` also failed with "File exists" if the replica's directory existed and was empty. It now uses it.

**Tests.** `tests/recovery/test_outdated_addresses.py`.

**Cost and limits.** An invitation, a coordinator's backup and a new `client.toml` wait up to 5 s more for an
unresponsive replica. A backup trusts `group.toml`. If a coordinator replica is down during the backup, and its local
copy is outdated, the restore gives it the new host with its former site and API ports.

**Rejected.** Changing only the replaced replica's entry in each file leaves the other entries outdated in the file
that goes to the new machine.
