# Two errors of the model in 16,000 seeds

**Found by** the simulator, on e930ea7b. The product was right in both seeds, and is unchanged.

## 81004452, `swarm`: a kept schema version

**Symptom.** "P3: got another release". The release had schema version 2, and its snapshots all had version 1.

**Cause.** A site published `s3-v2`, on which requests ran, and then `s4` with version 1. The network kept version 2, as
it must, or a repeated request would be [another statistic](bug-drop-reverts-schema.md). Since 505bc00d, the model
accepted a kept version only from a site that was absent or rolled back. Before that, the drop of another site in this
seed satisfied the check by accident.

**Fix.** A member's version also counts if it submitted that snapshot before the one that the release uses. A later
snapshot still does not count. `_must_inherit_version` already required the kept version here for a request without a pin or a key.

**Test.** The `rotation` cases of `test_release_keeps_only_a_lost_or_replaced_version`.

## 81007312, `outages_with_rollback`: a commit in flight during a rollback

**Symptom.** "P4: ana was charged 0.015, expected 0.005 to 0.010".

**Cause.** Ben's attempt was decided, and `site-d` was dropped and refunded it. The site returned, and ana's attempt with
the same draw was decided, with her as its payer there. The coordinator was rolled back at 2,670 ms, which reopened ben's
attempt. Ana's commit reached the site at 3,575 ms. The repair charged ana, as the signed decision says, and a successor of
ben's attempt was published later. The model accepts that payer, but it looked for such commits only at the time of the
rollback. That rule dates from b6233089.

**Fix.** The model applies the same rule when a site confirms the commit of an attempt whose decision a rollback has lost.
As for an earlier commit, it then accepts either analyst for that draw.

**Test.** `test_later_attempt_may_pay_if_its_commit_arrives_after_the_rollback` removes each condition in turn.

**Cost.** None.
