# A repair published a pooled attempt that a drop had superseded

**Found by** an independent tester (a model).

**How it showed.** A paused site was dropped, and committed the superseded attempt when it resumed. After a restore and
repair, the request had two documents, and its analyst's quota showed 0.002 of 0.001.

**Cause.** The recovery took "every site committed" for "published". It did not read the sites' `unpublished` events.

**Fix.** It skips an attempt that has one. That alone could lose a document, because a restored coordinator also aborts
attempts that its lost entries had published. So an abort now states up to which number that is possible, and a site logs
no such event for those.

**Second fix.** The search of another site's audit trail stopped at the page with the commit, and missed an event on a later
page. It now reads each member's trail to its end, once per repair that has lost releases.

**Test.** `tests/coordinator/test_aborted_commits.py`.

**Cost.** If an attempt from before a rollback was really unpublished, a further restore charges it to the quota.
