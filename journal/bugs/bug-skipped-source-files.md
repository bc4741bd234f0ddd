# Loads skipped files, or read them twice

**Found by.** An independent tester (a model).

**Symptom.** `export.2.csv.zip` was taken for a copy of `export.1.csv`: 60 of 100 rows. A query left
`drug_exposure_2.csv` unread, lost a table to a `manifest.csv`, merged `visits.cancelled.csv` into
`visits`, and read the parts of a failed Databricks write.

**Cause.** A file was skipped unless it was recognised as a part, and names were cut at their first dot.

**Fix.** `store/skipped_files.py` lists what may be skipped, and anything else stops the load and is
drift. Directories that earlier versions bound keep their rule, so an upgrade causes no drift.
`sql/views.py` joins a file and a directory of one name, and refuses copies and unread files with the
name or columns of a scanned table.

**Test.** `tests/store/test_source_listing.py`, `tests/store/test_sql_misreads.py` and
`tests/store/test_load_properties.py`.

**Cost.** A spreadsheet or another unknown file in a source directory must be moved or renamed.

**What failed.** Refusing every file that a query does not read would refuse each complete OMOP export.
An earlier test expected a `notes.txt` with CSV rows to be skipped; it now holds prose.

**Regression.** A tester found that an analyst's `Vocabulary` then refused a directory with a concept set's JSON
file. It now applies the rule only to files that are named like one of its tables.
