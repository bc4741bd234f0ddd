# A second old disk replaced the state of a restored group

**Found by** an independent tester (a model), on running clusters.

**How it showed.** An old disk won a restored group's first election, and the group confirmed an analyst. A second, later disk
returned, led after a reboot, and overwrote both peers.

**Cause.** Only a restored replica campaigned with a clock term. The old disk took its own term plus one, which the lost history had used.

**Fix.** The first election needs every replica's pre-vote. A restored replica now enters the backup's term plus 100,000 before it
grants one, and its reply raises the candidate's term. No message changed. It costs one more pre-vote round after a restore.

**Options that failed on paper.**

- *The clock term.* The state machines would see an override, and suspend the operator's token without a command that issues a new
  one. A replica that is restored into a running group could cause that too.
- *No vote for an old disk.* The group would halt, since that disk votes for no restored replica either.

**What remains.** The second disk's terms can still be as high, if it has been through another restore or an override since the backup.

**Test.** `test_second_old_disk_is_replaced_after_an_old_disk_won_the_first_election` in `tests/consensus/test_history.py`.
