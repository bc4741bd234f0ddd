# A silent tunnel, relay or fork server was never replaced

**Found by** an independent tester (a model). Releases stayed pending with a clean status: behind a proxy that
had lost a tunnel's far side, with stopped relays, and with a stopped fork server. An inherited, ignored
SIGCHLD made a worker's death end the replica.

**Cause.** Each was watched only for a close.

**Fix.** Coordinators and relays send keepalives, and the receiver closes after four silent intervals. The
fork server acknowledges commands, and the replica restarts after 40 unanswered checks. SIGCHLD is reset.

**Test.** `tests/runtime/test_keepalives.py`.
