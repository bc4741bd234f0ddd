# A restore forgot the attempts that an earlier rollback had reopened

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** Old coordinator disks reopened a published release, and a drop superseded it. After the runbook's
backup, restore and repair, which exited 0, the id still redirected to other bytes (P2).

**Cause.** A recovery replaces a redirect only from `Rollback.first_attempt` on, which each restore resets.

**Fix.** Each known rollback adds its open attempts to `reopened_attempts`, and a recovery may replace their redirects.

**Test.** `tests/coordinator/test_reopened_attempts.py`. A second tester (a model) showed the same with a repeated drop
between two restores; that test is the last in `tests/coordinator/test_lost_rosters.py`.

**Cost.** The state keeps one number per attempt that was open at a rollback.

**Second fix.** If no site's report revealed the old disks before the drop, the redirect stayed. So it did if the disks had
lost the whole request, and a drop superseded its repeat. A cold start now records its open attempts too, and `first_attempt` is
deleted: a redirect is final only if this log superseded that very attempt, and it was never reopened. Both tests of that file failed before.

**Its cost.** A reboot cannot be told from old disks. So if every site commits an attempt that was open at a mere reboot, a drop
supersedes it, and a restore follows, the repair replaces its redirect with its own document. The successor keeps its id.
