# A repair copied a fresh commit's charge without its payer

**Found by** the simulator: seed 7301943 of `--preset two_sites`, at commit 5700b287. The budgets were right, but the analyst's
quota was charged nothing.

**Cause.** A repair first lists a site's audit events, and then reads them. A restore's event lists the draws of an attempt in
doubt, and the read returned those that were charged by then. The attempt's commit arrived between the two steps. So the repair
saw a charge, but not the commit that names its payer. It leaves such a charge to an open attempt, but not to one that was open at
the coordinator's reboot, since the site may have forgotten that one.

**Fix.** A restore's event no longer reports a draw that a commit has charged. If the commit is in the list, its own record
reports the draw. Otherwise the current coordinator sent it, and logs the charge when the attempt ends. The site remembers the
attempt until then.

| Option, not built | Why not |
|---|---|
| Store the restore's signed payer at the commit | Another attempt can commit the draw, after the doubt has ended with a refund. |
| Leave every charge to a reopened attempt | That was the cause of [seed 6300568](bug-open-simulator-seeds.md#a-drop-and-two-rollbacks). |

**Test.** `test_commit_between_the_two_reads_of_a_repair_costs_its_quota`.
