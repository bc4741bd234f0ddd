# With seven coordinators, a charged batch was never published

**Found by** an independent tester (a model). A site could reach only the leader, and 200 charged releases
stayed pending.

**Cause.** A failed follower was usable again after 5 s, so one of six always was, and the leader never took
the commit.

**Fix.** Each failure restarts the backoff of the followers that are still in one.

**Test.** `test_repeated_failures_leave_the_work_to_the_leader`.
