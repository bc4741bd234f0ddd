# The rewrite of an event store asked for too little space

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** "The rewrite needs 61 MiB free" repeated with 63 MiB free, and releases stayed pending.

**Cause.** The amount omitted the temporary files: the reordered events of all tables, and the run files of one table.

**Fix.** It includes the former exactly and a bound of the latter. That needs the old file's event counts, so each attempt now reads an
event store before it allocates the new file.

**Test.** `test_stated_free_space_suffices`.
