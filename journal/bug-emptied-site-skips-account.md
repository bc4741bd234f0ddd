# A site with empty disks spent its budget again

**Found by** an independent tester (a model), on running clusters.

**How it showed.** Every data directory of a site was lost, and the coordinator was restored to a time before the site had joined.
The site joined again, and released its whole budget a second time without asking.

**Cause.** An empty log logs no cold start, and that coordinator had no position of the site. So the site looked new.

**Fix.** A site replica's first start creates the file `started` beside `node.toml`, as does `cluster replace`. A leader that has
this file marks its `Genesis` as a cold start. If the coordinator has ever been rolled back, the site then asks for `site account`.

**Test.** `test_emptied_site_asks_if_the_coordinator_never_knew_it` in `tests/recovery/test_cold_start.py`.

**Limit.** A copy of the whole site directory from before its first start is a new site in every byte.
