# `site audit --verify` succeeded without verifying every replica

**Found by** an independent tester (a model), by reading. With a replica down, the command printed a warning
and exited with 0, so a scheduled check would never notice an unverified copy.

**Cause.** Only an altered chain, or no answer at all, counted as a failure.

**Fix.** It still prints its result for the other replicas, and then fails and names the missing ones.

**Test.** `tests/site/test_audit.py`, which stops a follower before it alters that follower's record.

**Cost.** The check fails during maintenance of a replica.
