# `init` could give the console a port that browsers block

**Found by.** CI: six console tests failed in Firefox with `deniedPortAccess`.

**Cause.** Free ports were chosen from 10000 on. The Fetch standard's list of blocked ports ends with 10080.

**Fix.** The range starts at 10081.

**Test.** `tests/cluster/provisioning/test_layout.py`.

**Cost.** None.
