# One call sent a refused proxy login up to nine times

**Found by** an independent tester (a model). No released version had it.

**Cause.** While the request waited for the proxy's answer, the failover probed every replica, each with a login.

**Fix.** No probe starts until the proxy has accepted that login in this process. The acceptance is recorded before the
TLS handshake, so a paused replica is still hedged. An IPv6 target now has its brackets, and matches `NO_PROXY`.

**Rejected.** Remembering a refusal would end a long-lived client after one outage of the proxy's directory.

**Cost.** If the proxy itself cannot reach the first replica, a process's first call waits for its timeout.

**Test.** `tests/client/test_proxy.py`.
