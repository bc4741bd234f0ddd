# Open: two simulator failures without a known cause

**Found by** the simulator. Neither has been traced, or shown on real processes, so the checker may be at fault.

| Seed and preset | Failure |
|---|---|
| 1005531, `swarm` | P4: an analyst was charged 0.015, where the model expects 0. |
| 900648, `coordinator_restores` | A site asks for `site account` twice after it reboots across one coordinator rollback. |

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail. Any change to the order of simulated events can make
a seed pass without a fix.
