# A drop charged a pooled release twice if the log lacked its votes

**Found by** an independent tester (a model).

**How it showed.** Some sites had committed a pooled release, and a site that stays was down. After an upgrade from 0.5.0
or a coordinator's restore, the drop did not wait for that site. The release was drawn and charged again.

**Cause.** The drain knew an attempt as committed only by its logged votes. Version 0.5.0 logged none, and a restore can
lose them.

**Fix.** A site's `Votes` list the attempts that it has committed. The drain also waits for each pooled attempt from before
an upgrade or a rollback, until a repeated prepare has ended. If a site has committed it, the leader finishes it. Otherwise
the leader holds it until the drop supersedes it, so a backlog is not committed under the timeout.

**Tests.** `test_drain_waits_for_an_attempt_whose_votes_are_not_logged` and
`test_drain_commits_no_attempt_from_before_a_restore_that_no_site_has_committed`.

**Cost.** While such an attempt is open, the drop of a dead site takes 5 s longer, and waits for a failed site that stays.

**What failed.** Waiting also for attempts whose roster the sites have unpinned. They cannot start, so the recovered roster
was not active when the repair ended, and 9 tests of `test_lost_rosters.py` failed.
