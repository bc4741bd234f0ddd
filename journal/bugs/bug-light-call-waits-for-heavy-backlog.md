# A light call at a blocked follower waited for the leader's heavy backlog

Found by an independent tester (a model), before any release had it.

- **Symptom.** The followers' store reads blocked while consensus stayed healthy, and 60 analysts kept one heavy release open
  each. Plain counts got no answer for 30 s or more.
- **Cause.** The leader repeated a late call only once its age exceeded the estimate for the leader's own queue. That estimate
  included heavy calls, which use another lane, and had no upper bound.
- **Fix.** Light and heavy calls have separate queues and means at each replica. The leader repeats any call after 10 s.
- **Second fix.** The number of values is unknown before validation, so a backlog that was heavy only by that number still postponed
  a light call's repeat from 2 s to 10 s. The prepare now has the coordinator's `is_heavy`. Validating on the leader first would have
  cost the CPU time that delegation saves.
- **Test.** `test_heavy_backlog_postpones_only_a_heavy_repeat_and_for_a_bounded_time` in `tests/site/test_delegation.py`.
