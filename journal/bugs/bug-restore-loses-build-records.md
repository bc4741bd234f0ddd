# `site erasure` forgot a killed publication after a restore

**Found by** an independent tester (a model).

**How it showed.** A publication was killed in the steward's copy of the site's directory. After a restore, or after
each replica's disk was replaced in turn, `site erasure` printed "erased", and the rows remained.

**Cause.** Each replica keeps its records of builds in local files, outside the log and the backup.

**Fix.** A replica copies its peers' records at each start. A restore cannot bring back later records, so
`backup restore` and `site restore` add one that stands for all of them, until the steward passes
`--erased-machine others`.

**Test.** `test_record_of_a_build_outlasts_the_replacement_of_every_disk` and
`test_rolled_back_site_confirms_no_erasure_and_deletes_no_unbound_store` in `tests/site/test_erasure.py`.

**Cost.** The first `site erasure` after a restore fails without that option, also at a site with one directory.

**Later fix.** A rollback of every disk that lost no ledger event needed no restore, and still lost the later records.
`test_rollback_that_loses_only_the_record_of_a_build_confirms_no_erasure` shows that it no longer confirms an erasure.
