# One report of path delays could move a site's leadership

**Found by** the test suite. `test_no_leader_hands_over_when_every_path_is_silent` failed once on a busy machine. When
the paths returned, the followers suspected the leader with a `path` score of 618 ms against 0.

**Cause,** from reading. The coordinator read one replica's answers just before a report, and the leader's just after.
The leader's prompt answer ended the watch, so no further report came. The site counts a report for 200 ms, which is
enough probes to reach the threshold.

**Fix.** Ending a watch sends a last report with no delays.

**Test.** `test_prompt_answer_of_the_leader_retracts_the_reported_delays`.
