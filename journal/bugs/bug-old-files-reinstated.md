# Old files in `damaged/` could roll a group back

**Found by** an independent tester (a model).

**How it showed.** A transient EIO made every coordinator replica set its files aside and reinstate them. Much later
every database was truncated. The group started from the state of the first fault, and 20 releases were 404.

**Cause.** An empty database is valid, so only the log was set aside. The reinstatement looked for the newest
database, and ignored the later log.

**Fix.** Nothing is reinstated if a later log was set aside. The group then waits for a backup, as documented.

**What the fix exposed.** The sweep of failing system calls then lost every entry in one case. A kill during the
creation of the empty database left a hot rollback journal, which emptied the reinstated database. A second
reinstatement had hidden that. The journal is now deleted first.

**Tests.** `test_old_files_do_not_replace_a_later_log_that_was_set_aside`, and the sweep in the same file.
