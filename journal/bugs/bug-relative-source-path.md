# Deleting the working directory ended the drift check

**Found by** an independent tester (a model).

**How it showed.** After `site publish ../export.csv` and the removal of the working directory, a
changed export was served.

**Cause.** The recorded path kept `NAME/..`, so the file counted as deleted.

**Fix.** A publication removes each `NAME/..` whose NAME is a directory and no link. Existing
snapshots keep their paths until they are published again.

**Test.** `test_source_does_not_depend_on_the_working_directory` in
`tests/store/test_source_files.py`.

**Cost and limits.** None measured.
