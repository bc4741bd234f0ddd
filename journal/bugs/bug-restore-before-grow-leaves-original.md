# A backup from before `cluster grow` neither detected nor revoked the added replicas

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A restored replica started beside the two added replicas of its original. After `backup take-over` they kept
their quorum and drew new releases, and no command could reach or revoke them.

**Cause.** A restore revokes, and looks for, only the replicas that the backup names.

**Fix.** The command [was removed](../fixed-group-size.md) before its release, so every backup names all replicas of its group.

**Test.** None, since the trigger no longer exists.
