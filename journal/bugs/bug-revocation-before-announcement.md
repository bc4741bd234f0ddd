# The coordinator missed a revocation that preceded a new authority's announcement

**Found by** an independent tester (a model).

**How it showed.** A site replaced its authority, revoked a replica, and then announced the authority. The revoked
replica could connect to the coordinator until another replica of the site reconnected.

**Cause.** The coordinator cannot verify a list from an unknown authority, and ignores it. An unchanged list is sent
only once per connection.

**Fix.** The coordinator closes all of a site's connections when the site's authorities change. The other direction
needs no change, since a site restarts after `certificates trust-coordinator`.

**Test.** `test_revocation_under_an_unannounced_authority_applies_at_its_announcement` in
`tests/runtime/test_transport.py`.

**Cost.** The site reconnects once per announcement, and releases wait for that.
