# A drift check took time in proportion to directories times files

**Found by** an independent tester (a model).

**How it showed.** Publishing 1,000 directories of 8 files as separate arguments failed after
minutes, with "no replica can read the source files".

**Cause.** An earlier fix had each directory's listing select its own files from all known files.
Each dangling link likewise resolved every known file.

**Fix.** The monitor groups the files by directory once. Dangling links are resolved together, and
against the directory's own files first.

**Test.** `test_work_of_a_check_is_linear_in_the_directory_count` in
`tests/store/test_source_files.py`.

**Cost.** None measured.
