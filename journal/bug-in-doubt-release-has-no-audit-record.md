# A release that was published after a site's restore had no audit record there

**Found by** an independent tester (a model).

**How it showed.** A site answered a commit while another was down, and was then restored from a backup. The release was
published from its earlier reply. The site was charged, but had no record of the release's id, analyst or purpose. After
a later restore of the coordinator, `reconcile --repair` exited 0 without recovering the release.

**Cause.** The history lists an open attempt without its origin, so the site kept only its draws. When the floor passed
the attempt, the site logged a bare `restore_charges`. A repair takes a missing commit as proof of no publication.

**Open.** A second `site restore` after the publication adds the record.

**Test.** `tests/coordinator/test_in_doubt_releases.py`.
