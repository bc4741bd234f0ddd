# A long backlog discarded followers' drafts

**Found by** an independent tester (a model), with one site of 3 replicas on 4 cores.

**Symptom.** 22 heavy releases a second with 12 or 112 analysts, but 13.8 with 302. Before scans were
[spread by duration](../site-balancing.md), it was 7.4 at any load. Every call ended.

**Cause.** `MAX_DELEGATION_AGE_MS` applied although the follower kept returning drafts, so the leader repeated its calls.

**Fix.** The 10 s count from that follower's latest drafts for the same dataset and weight. Drafts of a call that started over
10 s later do not count. Otherwise a lost message would wait for as long as the overload lasts.

With 250 analysts, 3 million rows and 4 shared cores, the site scanned each release 1.37 times before, at 7.0 a second, and 1.00 times
after, at 9.4. Each is one run, at a load average of 60.

**Test.** `test_backlog_of_30_s_repeats_no_call_of_a_follower_that_returns_drafts` and the next one, in `tests/site/test_delegation.py`

**Cost.** In an overload, a lost message is repeated up to 20 s after its turn, instead of 10 s after it was sent.
