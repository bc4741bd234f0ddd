# The test of fairness between analysts raced two durations

**Found by** the test suite. `test_one_analyst_cannot_occupy_every_worker` failed twice, with 9 of 16 bodies answered
before another caller's estimate, where it allowed 7.

**Cause.** The test compared the time of an estimate, which has to start a worker, with the time of eight parses. Both
callers had a worker of their own, so the result depended on the machine and not on fairness.

**Fix.** The test now pauses the analyst's worker. The estimate must succeed while none of the bodies has been parsed,
which is stricter and involves no duration. It needs two slots for heavy jobs, so it is skipped below four cores. An
independent tester (a model) found that limit, and checked that the test fails with no lock or one shared lock.
