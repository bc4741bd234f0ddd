# A failed `stat` counted as an absent file

**Found by** an independent tester (a model), who ran the sweep of system calls with `open`, `stat` and `opendir`.

**How it showed.** After EIO from `stat`, `site publish` loaded a Delta table, whose files hold deleted rows, and
`cluster down` exited 0 with a replica running. On Python 3.14, a diverged replica also forgot its verdict at a start,
a reinstatement returned the database without its log, and `certificates renew` omitted a replica.

**Cause.** `glob` hides every `OSError`. From Python 3.14 so does `Path.exists`, which raised EIO before.

**Fix.** `store/presence.py` raises every error except "no such file". A replica's start, the backup and certificate
commands and the checks of table formats use it. `cluster down` checks that no unlisted peer still runs.

**Test.** `tests/cluster/test_failed_lookups.py`.

**Regressions**, found by another tester (a model). `site publish` failed for a readable file in a directory without
read permission, so the search for markers again ignores that error, and a symbolic link loop. One unreadable replica
directory blocked `cluster status`, `cluster up --node`, `backup create` and the revocation of another holder. These
now treat that replica as remote. A plain `cluster up` starts the others, and still reports the error. A replica did
not start without read permission for its site's directory. It now logs a warning, as for an unreadable unconfirmed change.

**Rejected.** A strict listing of a cluster's directory: one failed disk or stale mount would then block
`cluster status`. So a command on several groups still omits a group whose directory cannot be listed.
