# The steps of `cluster grow` made `backup create` fail

**Found by** an independent tester (a model), on a group with one directory per machine.

**How it showed.** After the documented steps, `backup create`, `certificates list` and `certificates renew` failed on a missing
`certificate.pem`.

**Cause.** The command required a copy of every replica's `node.toml` and left it, and such a directory counts as a local replica.

**Fix.** The command [was removed](../fixed-group-size.md) before its release.

**Test.** None, since the trigger no longer exists.
