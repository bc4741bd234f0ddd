# One failed read at a start made revoked certificates valid

**Found by** the sweep of failing system calls, once it covered a replica's start.

**How it showed.** After one EIO on `GROUP.crl`, the replica served with an empty revocation list, until a peer sent
the list again.

**Cause.** The first media error counted as damage.

**Fix.** The file is read again, as a log segment is. Only a second error counts as [damage](bug-damaged-revocation-list-fails-open.md).

**Test.** `tests/recovery/test_start_faults.py`.

## The sweep

The earlier sweeps patch Python's file calls. They cover a publication, a migration, a backup, a restore and a
certificate renewal. That method sees nothing of a checkpoint, whose calls come from SQLite, or of the log thread. So
`tests/support/system_call_faults.c` is preloaded, and fails call number N on the files of one directory.

| Test | Runs | Faults |
|---|---|---|
| `tests/recovery/test_start_faults.py` | A whole coordinator or site replica, through its start and a checkpoint | One EIO |
| `tests/recovery/test_command_faults.py` | A site's backup, its restore and a renewal, whose earlier sweeps failed no write | One EIO |
| `tests/runtime/test_storage_faults.py` | The storage alone, after a crash, a power loss, a read error, or with files set aside | One EIO, EIO from then on, SIGKILL |

It later found [a hot journal](bug-old-files-reinstated.md) too. A wrong guess: that SQLite would take a failed read in a WAL of over 16 MB for its end, and
return an older checkpoint. At six positions in a WAL of 21 MB, the checkpoint was whole. The sweep does not fail
`open` or `stat`, or the reads that OpenSSL makes through `fread`.
