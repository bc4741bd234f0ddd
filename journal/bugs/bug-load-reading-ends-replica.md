# A failed load reading ended a replica

**Found by** an independent tester (a model), who injected `EMFILE` and `EIO` under load.

**Cause.** Reading a thread's scheduler times tolerated only the errors of a thread that had ended.

**Fix.** Any error skips that thread. Its times are cumulative, so the next reading includes them.

**Test.** `test_thread_times_survive_the_limit_on_descriptors`.

**Seen once in the same runs, and not reproduced.** Under `RLIMIT_AS`, a site replica stopped answering after a thread's
`MemoryError`. After an injected read error, a coordinator replica exited with "Cannot close a running event loop"
instead of restarting itself.
