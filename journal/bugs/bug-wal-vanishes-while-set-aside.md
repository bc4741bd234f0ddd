# The WAL could vanish while a damaged database was set aside

**Found by** an intermittent failure of `test_damaged_record_that_is_read_while_the_state_loads_is_repaired`, in 1 of 240 runs.

**How it showed.** A replica that booted with a damaged database exited with `FileNotFoundError` for `records.sqlite-wal`. The
marker of the damage had been synced, so its next boot could continue.

**Cause.** The traceback of the error that found the damage is a reference cycle, and holds a cursor with an unfinished statement.
SQLite defers closing a connection until its statements are finalized, and then deletes the WAL and its index. A garbage
collection between the listing of the files and their renaming did that.

**Fix.** `RecordDatabase.set_aside` collects garbage first, if a WAL has outlived the close. Ignoring the missing file was rejected, because the
late close could then still write to the database while only its WAL had been moved.

**Test.** `test_collection_of_a_failed_cursor_does_not_interrupt_setting_files_aside` in `tests/runtime/test_host.py` forces the
collection at that point, and failed in each of three runs without the fix.
