# A restore loses the redirects of a drop (open)

**Found by** an independent tester (a model).

**How it shows.** Requests are pending at the coordinator's backup. A drop supersedes them, and their successors are
published. If the dropped site runs at the restore, the old ids answer `site_policy`, also after every repair. The new
ids and pinned repeats return the same bytes at no charge. The refusal releases the keys, so a retry uses the current
snapshot, and is charged if it needs new draws there.

**Cause.** The restored coordinator prepares the requests on the old roster, which the sites have unpinned. No site holds
a redirect, and a refusal stores no definitions, so a repair cannot match it with a recovered release. No fix was built.

**Test.** The expected failure in `tests/coordinator/test_unpublished_commits.py`.
