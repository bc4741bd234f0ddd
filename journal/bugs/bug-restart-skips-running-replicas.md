# `cluster restart` skipped replicas with expired certificates

**Found by** an independent tester (a model). It printed "skipped, it is down" for running replicas, and
exited 0.

**Cause.** A failed handshake counted as a stopped process.

**Fix.** A replica that has a pid, or fails on a certificate, ends the command with the remedy.

**Test.** `test_restart_fails_for_a_running_replica_that_it_cannot_call`.
