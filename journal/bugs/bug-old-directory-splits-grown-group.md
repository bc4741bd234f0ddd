# A replica's directory from before `cluster grow` led beside the grown group

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A site grew from one replica to three. The first machine then returned to an earlier image, and elected itself.
The steward's pause reached only that replica, the others kept releasing, and `backup create` replaced a good backup with its ledger.

**Cause.** Its old `node.toml` made it a quorum by itself. The only guard, a file with the group's size, was on the same disk.

**Fix.** The command was removed before its release. [fixed-group-size.md](../fixed-group-size.md) has the rejected options.

**Test.** The trigger no longer exists. `tests/runtime/test_transport.py` tests the remaining guard against edited peer lists.
