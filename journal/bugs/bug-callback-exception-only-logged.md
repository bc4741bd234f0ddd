# An exception in an event loop's callback was only logged

**Found by** a developer (a model), in the logs of the sweep of failing system calls.

**How it showed.** A coordinator replica loads its sites' authorities and revocation lists in a callback. With an
injected `OSError` there, it kept running, and refused the sites that it had not loaded.

**Cause.** Tasks and threads had owners, but plain callbacks had only the loop's default handler.

**Fix.** Such an exception restarts the replica. An exit was rejected, because nothing may start the replica again.
API front ends and relays had the same fault. They exit, and their replica starts another.

**Tests.** `test_exception_of_a_callback_restarts_the_replica` and `tests/runtime/test_callback_errors.py`.
