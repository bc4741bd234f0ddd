# Deleting an archive's extracted files was drift

**Found by** an independent tester (a model).

**How it showed.** A published directory held a ZIP archive and its extracted files. Deleting those
gave `data_drift` if the archive also had a `_SUCCESS` marker or a README.

**Cause.** An archive was skipped only if each member existed on disk or was a published data file.

**Fix.** In an archive that has a published member, a missing member is judged as a file would be:
markers, hidden files, documents and notes hold no rows.

**Test.** `test_archive_without_its_extracted_files` in `tests/store/test_absent_sources.py`.

**Cost.** None measured.
