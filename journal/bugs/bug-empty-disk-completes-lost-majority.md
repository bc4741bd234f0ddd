# An empty disk completed a majority for a lost history

**Found by** the simulator, with an independent tester's (a model's) scenarios.

**Symptom.** A longer lost history returned at C, B had an empty disk, and A rebooted. A discarded its confirmed changes in 19 of 600 seeds.

**Cause.** B copied C, and then counted towards the majority for which a recovering replica discards its entries.

**Fix.** A leader with neither a majority nor a trusted replica sends an empty follower nothing until every other follower has its log. No seed loses data now.

**Rejected.** Letting B copy without counting it: after a restart, nothing records that it is a copy.

**Tests.** `test_empty_disk_makes_no_majority_for_a_lost_history` in `tests/consensus/test_history.py`.

**Cost.** The same triple fault now halts also when the current history is the longer one: 48 of those 600 seeds recovered before.

**Left.** A disk from before both histories still counts. The leader cannot tell it from a follower that lags, because only the refusing replica could
know where the histories fork. `test_disk_from_before_both_histories_*` is an expected failure.
