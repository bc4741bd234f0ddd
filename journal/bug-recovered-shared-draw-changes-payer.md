# A repair can charge a shared draw to the other analyst

**Open.** Found by the simulator, in seed 1356231: "ben ends with 0.6 of the quota 0.5". Seed 1411521 is alike.

**Cause.** Two analysts' releases shared a draw and were pending together. The first to be published paid, and the other analyst then
spent the whole quota. A rollback lost that order. The repair charges in the order of the sites' commits, which was the reverse.
Site budgets hold. No fix was tried.

**Test.** `tests/simulation/test_open_seeds.py` is an expected failure.
