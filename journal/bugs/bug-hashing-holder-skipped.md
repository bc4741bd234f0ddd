# A healthy holder was skipped while it hashed its copy

**Found by** an independent tester (a model).

**How it showed.** With a separate 150 MB copy on tmpfs on each of three hosts, the first release
after an edit of one copy was served, in 6 of 6 edits. Version 0.5.0 refused all 6. With 1.2 GB, the
log reported a hung file system.

**Cause.** The hash that replaces unreliable timestamps reported no progress. So every host was
suspended as slow, and the first to finish decided.

**Fix.** That hash reports progress like any other, so its host is awaited.

**Test.** `test_hash_for_unreliable_timestamps_reports_progress` in
`tests/store/test_source_files.py`.

**Cost and limits.** On such file systems, a batch waits for the slowest holder that makes progress.
