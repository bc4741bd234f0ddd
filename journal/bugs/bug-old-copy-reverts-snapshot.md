# A restore preferred an old unconfirmed publication

**Found by** an independent tester (a model), on running clusters.

**How it showed.** A rollback lost the unconfirmed `s2`. The steward published `s3`, and a second rollback lost that. With the copy of
`s2`'s event, `site restore` made `s2` current. If `s2` had `--retire-previous`, it also retired `s3`.

**Cause.** Every copy counted as later than the coordinator's view. Sequences cannot order two diverged chains.

**Fix.** A view has the time of its latest publication, and a restore merges the latest first.

**Test.** `test_unconfirmed_publication_does_not_replace_a_later_one` in `tests/site/test_site_restore.py`.

**Cost.** The order of two diverged chains relies on the site's clock. The command lists the result and asks.

**A regression of this fix**, found by another independent tester (a model). The view that was merged last set a snapshot's `as_of`, so an old
copy replaced the date that saved documents state. Only the coordinator's view now changes the date of a bound snapshot. The test is
`test_unconfirmed_publication_does_not_replace_a_confirmed_as_of`.
