# Partly open: a repair charged a shared draw to the other analyst

**Found by** the simulator, in seed 1356231: "ben ends with 0.6 of the quota 0.5". Seed 1411521 is alike. On real processes, with
60 pairs of concurrent requests, a restore and a repair lowered one analyst's charge from 1,544 to 902, and raised the other's.

**Cause.** Two analysts' releases shared a draw and were pending together. The first to be published paid, and the other analyst then
spent the whole quota. A rollback lost that order. The repair charges in the order of the sites' commits, which was the reverse.

**Fix.** The leader logs no votes on an attempt while another analyst's attempt with a common uncharged draw is between its votes
and its publication. So every site commits the payer's release first. The same 60 pairs then kept their charges.

**Rejected.** Charging the lowest attempt number at any publication: that request can still be refused, and must then cost nothing.
Publishing in the order of attempt numbers: a light release would wait for a heavy one's queue and scan.

**Tests.** `tests/coordinator/test_shared_draws.py`.

**Regressions.** An independent tester (a model) found two in the first version. It indexed an attempt in its screening round, so
a light release waited up to 3 s for a heavy one's scan. It also resumed a release only on the 250 ms retry timer. An attempt is now
indexed once every site has voted, and its end resumes those that wait for it.

**Cost.** The second release waits for the first one's commit and publication, even if it is light and the first is heavy. Thirty
analysts with pairwise overlaps took 1.5 s instead of 0.6 s, in one run each.

**Still open.** If both releases were pending at the backup, they are published again in a new order, so the payer can change:
`test_releases_that_were_pending_at_the_backup_keep_their_payers` is an expected failure. No fix was built: that publication would
have to wait for a reading of the sites' audit trails. The second release also stops waiting after 20 repeats, since a new
leader can have queued the first behind it. Of 1,500 seeds of the preset `lost_quotas` from 1510000, 4 ended above a quota before
the fix. Seed 1510259 still does, and has such a pair in its backup.
