# `init` could give the console a port that browsers block

**Found by.** CI: six console tests failed in Firefox with `deniedPortAccess`.

**Cause.** Free ports were chosen from 10000 on. The Fetch standard's list of blocked ports ends with 10080.

**Fix.** That port is skipped. The first fix started the range at 10081, and an upgrade test then failed with "Address already in use":
0.7.0 reads the shared cursor as an index from 10000, so it chose ports that this version had just handed out.

**Test.** `tests/cluster/provisioning/test_layout.py`.

**Cost.** None.
