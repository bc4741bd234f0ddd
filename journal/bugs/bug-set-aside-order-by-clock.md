# The order of `damaged/` depended on the clock

**Found by** an independent tester (a model), as a lead that a unit test confirmed.

**How it showed.** After a backward step of the clock, the newest files in `damaged/` counted as the oldest. They were
deleted first, and an older database was the candidate for reinstatement.

**Cause.** Files were ordered by a prefix that held the wall-clock time of the move.

**Fix.** A new prefix exceeds every one in the directory, and prefixes are compared as numbers. The names keep their
format. Files that an earlier version named out of order stay so.

**Tests.** `tests/runtime/test_set_aside_order.py`.

**Cost.** One directory listing for each file that is set aside.
