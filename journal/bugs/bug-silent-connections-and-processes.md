# A silent tunnel, relay or fork server was never replaced

**Found by** an independent tester (a model). Releases stayed pending with a clean status: behind a proxy that
had lost a tunnel's far side, with stopped relays, and with a stopped fork server. An inherited, ignored
SIGCHLD made a worker's death end the replica.

**Cause.** Each was watched only for a close.

**Fix.** Coordinators and relays send keepalives, and the receiver closes after four silent intervals. The
fork server acknowledges commands, and the replica restarts after 40 unanswered checks. SIGCHLD is reset.

That fix covered one direction. A site that lost power behind a proxy stayed connected at the coordinator, so its restored copy
exited with "still connected". Sites now send keepalives too, and both ends run the same check. Asking the coordinator to probe
only during a restore query would have left the dead link in its status and its connection limit.

**Test.** `tests/runtime/test_keepalives.py`, and the two tests of a silent end in `tests/runtime/test_transport.py`.
