# Deleting an archive's extracted files was drift

**Found by** an independent tester (a model).

**How it showed.** A published directory held a ZIP archive and its extracted files. Deleting those
gave `data_drift` if the archive also had a `_SUCCESS` marker or a README.

**Cause.** An archive was skipped only if each member existed on disk or was a published data file.

**Fix.** In an archive that has a published member, a missing member is judged as a file would be:
markers, hidden files, documents and notes hold no rows.

A second tester (a model) saw the opposite: after the deletion, a new archive with other rows under
the same member name was no drift. A deleted member must now have the published digest.

**Test.** `test_archive_without_its_extracted_files` and
`test_archive_with_other_rows_under_a_deleted_name_is_drift` in `tests/store/test_absent_sources.py`.

**Cost.** After the deletion, each replica decompresses the members once per start, and releases
wait for that. A member that is encrypted, or neither stored nor deflated, is compared by size alone, as
before the deletion; a third tester (a model) saw an unchanged one cause drift.

**An archive with a data file's stem,** such as `export.zip` for a deleted `export.csv`, was skipped by name, so new rows
in it were no drift. Comparing every such archive failed: it turned the deletion beside an older, skipped archive into
drift. A publication now identifies the files that it skipped by their stem, and any other is judged like every new
file. So converting a source to a format that cannot be compared, such as `export.csv.xz`, is drift until the result is
moved away, as it was for `.gz`. The test is `test_new_archive_with_the_stem_of_a_deleted_file_is_drift`.

A tester (a model) then saw a note, `export.txt`, cause drift as another part of the export. Its content now decides.
