# A long backlog discards followers' drafts (open)

**Found by** an independent tester (a model), with one site of 3 replicas on 4 cores.

**How it showed.** 22 heavy releases a second with 12 or 112 analysts, but 13.8 with 302. Before scans were
[spread by duration](../site-balancing.md), it was 7.4 at any load. Every call ends.

**Cause.** `MAX_DELEGATION_AGE_MS` applies although the follower keeps returning drafts, so the leader repeats its calls.

**Proposed fix, not tried.** Count the age from the follower's latest drafts, with a larger limit for a lost message. It has no test yet.
