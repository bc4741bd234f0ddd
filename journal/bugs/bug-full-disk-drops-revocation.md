# A full disk made a replica ignore a revocation

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A coordinator replica's disk was full for a second during a site's revocation. It accepted the revoked certificate afterwards.

**Cause.** A list took effect only once it was written, and a peer sends it again only on a new connection.

**Fix.** The list takes effect and is passed on at once. The write is repeated until it succeeds, and the replica confirms nothing to a command before that.

**Test.** `test_revocation_applies_on_a_full_disk_and_is_saved_later` in `tests/runtime/test_transport.py`.
