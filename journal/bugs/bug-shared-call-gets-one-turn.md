# Heavy releases that shared a call got one turn together

Found by an independent tester (a model), before any release had it.

- **Symptom.** 40 analysts sent one heavy release each at once, while 10 others kept one open each. The 40 waited 40 to 50 s,
  and each of the 10 finished about 30 releases meanwhile.
- **Cause.** All jobs of calls with several analysts [shared one queue](../site-balancing.md#calls-finished-all-at-once), which
  got one job per round. So k such jobs beside n other analysts took k (n + 1) scans instead of k + n.
- **Fix.** Only the light lane shares a queue, where one scan serves up to 64 jobs. A heavy job waits in its analyst's queue.
  The coordinator gives an analyst one active heavy attempt while others are present, so heavy calls still finish in order.
- **Wrong guess.** That both lanes needed the shared queue. The first test asserted it without regard to the lane.
- **Test.** `test_only_light_jobs_of_a_call_share_a_queue` in `tests/site/test_delegation.py`.
