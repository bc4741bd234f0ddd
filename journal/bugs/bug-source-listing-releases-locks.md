# The drift check released a replica's locks

**Found by.** An independent tester (a model).

**Symptom.** After a directory that contained the site's was published, `cluster down` stopped nothing
and backups failed.

**Cause.** The check opened every unknown file to look for Parquet. Closing any descriptor releases the
process's POSIX locks on that file.

**Fix.** Below a directory with `group.toml`, `node.toml` or `records.sqlite`, only names with a data
suffix are listed. This also covers existing snapshots.

**Test.** `tests/store/test_source_listing.py`, `test_files_of_a_site_are_never_opened`.

**Cost.** Parquet files without a suffix are not found inside a site's own directory.
