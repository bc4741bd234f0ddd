# An intermittent problem wrote thousands of log lines

**Found by** an independent tester (a model), at full size.

**Symptom.** Under load, "it checks them too slowly" was logged as detected and as ended again and again.

**Cause.** A suspension of a source host ends within 0.1 s of prompt checks, and the log followed each second's state.

**Fix.** The log ends a problem only after 5 minutes without it, for every kind of problem. `cluster status` still shows the
present state. Delaying the problem itself was rejected, since a steward and the fault tests read it to learn whether a host is skipped.

**Test.** `tests/runtime/test_problem_log.py`

**Cost.** `problem ended` appears 5 minutes late.
