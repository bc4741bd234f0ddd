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

**Third fix.** A directory that had never started, from `cluster init` or from a join before version 0.6.0, had no such file, and so still
looked new. Now every `Genesis` is a cold start. The file, now `joined`, holds only the rollback id, and only the `site init` that creates
the directory writes it. Without it, a site asks for every rollback of the coordinator. Both tests of that file cover it, on real processes.

**Its cost.** If a site's first `site init` fails after it has created the directory, and the coordinator was ever rolled back, the site asks too.
