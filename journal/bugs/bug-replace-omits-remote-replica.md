# `cluster replace` and `cluster up` ignored replicas on other machines

**Found by** an independent tester (a model). After a replacement, a replica whose directory was elsewhere kept the old
address, so the group halted at the next failure. `cluster up` reported no leader on a machine with only a follower.

**Cause.** Both commands listed the directories, not the group's members.

**Fix.** `cluster up` asks every member. `cluster replace` has each remote replica save the address in its own
configuration, and names the line to change for one that does not answer.

**Test.** `test_machine_with_only_a_follower_starts_and_replaces_for_the_group` in `tests/recovery/test_replicas.py`.
