# `cluster restart` broke a quorum after a replaced machine had booted once

**Found by** an independent tester (a model), on running clusters.

**How it showed.** After `cluster replace`, the old machine connected once. With one peer down, `cluster restart` then restarted the
healthy new replica, which left one of three.

**Cause.** The transport recorded a replica as revoked for any refused certificate with its name, until its next new link. The
command skips its quorum check for a revoked replica.

**Fix.** A refusal is not recorded while that replica has another link.

**Test.** `test_revoked_certificate_does_not_mark_a_connected_replica_as_revoked` in `tests/runtime/test_transport.py`.
