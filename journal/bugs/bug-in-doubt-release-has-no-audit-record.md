# A release that was published after a site's restore had no audit record there

**Found by** an independent tester (a model).

**How it showed.** A site answered a commit while another was down, and was then restored from a backup. The release was
published from its earlier reply. The site was charged, but had no record of the release's id, analyst or purpose. After
a later restore of the coordinator, `reconcile --repair` exited 0 without recovering the release.

**Cause.** The history lists an open attempt without its origin, so the site kept only its draws. When the floor passed
the attempt, the site logged a bare `restore_charges`. A repair takes a missing commit as proof of no publication.

**Fix.** An open attempt has its origin, and the site keeps that while the attempt is in doubt. If the floor passes the
attempt, the site logs the release as it does a finished one in a restore. An abort or a successor discards the origin.
Entries of earlier versions have no origin there, so they replay as before.

**Rejected.** Repeating the commit when the site reconnects. The release can also be published while the steward reads
the restore's plan, and the repeated vote needs rows that the site may have lost.

**Limit.** The record appears only when the floor passes the attempt, which an older open attempt delays. A repair
before that still omits the release, and a later one recovers it.

**Cost.** One field in the site's state, and one in `AbortAttempt`.

**Test.** `tests/coordinator/test_in_doubt_releases.py`.

**Regression, kept.** An independent tester (a model) showed that the floor also passes an attempt that a coordinator's
restore lost. The site then logs a release that was never published, as a site that committed it does, and a repair can
publish it. Charges are unchanged. Discarding the origin at a coordinator's rollback removed this, but lost a published
release whose floor was late, so it was not adopted. Both cases are expected failures.
