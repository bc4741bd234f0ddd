# A file in place of a published directory was no drift

**Found by** an independent tester (a model).

**How it showed.** The directory `patients.parquet` was replaced by one Parquet file of that name, with other rows.
Releases continued on the old snapshot.

**Cause.** Listing the path failed with `ENOTDIR`, which counted as a deletion.

**Fix.** A regular file at a published directory's path is drift. The opposite replacement already was.

**Test.** `test_file_in_place_of_a_published_directory_is_drift` in `tests/store/test_absent_sources.py`.
