# A site with empty disks spent its budget again

**Found by** an independent tester (a model), on running clusters.

**How it showed.** Every data directory of a site was lost, and the coordinator was restored to a time before the site had joined.
The site joined again, and released its whole budget a second time without asking.

**Cause.** An empty log logs no cold start, and that coordinator had no position of the site. So the site looked new.

**Fix.** A site replica's first start creates the file `started` beside `node.toml`, as does `cluster replace`. A leader that has
this file marks its `Genesis` as a cold start. If the coordinator has ever been rolled back, the site then asks for `site account`.

**Test.** `test_emptied_site_asks_if_the_coordinator_never_knew_it` in `tests/recovery/test_cold_start.py`.

**Second fix.** Another tester (a model) started the unused replica directories that remain where `site init` ran, and the budget was spent
again. That command now writes `started` too, with the coordinator's rollback id, which `Genesis` records. So a site asks for each rollback since
its first join, and for no earlier one. See `tests/recovery/test_unused_directories.py`.

**Cost.** A site also asks if the coordinator was restored between its join and its first start. The amount is then 0.

**Limit.** A directory that has never started, from `cluster init` or from a join before version 0.6.0, is a new site in every byte.
