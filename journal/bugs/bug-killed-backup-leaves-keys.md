# A killed backup left the group's keys in `.backup`

**Cause.** The verification extracted the whole backup and ran a restore's certificate step on it.

**Fix.** Only the database is extracted. The start-up checks run on the live files, and the archive's other members are
compared with those bytes in memory. The replica deletes a `.backup` that no command has locked, which removes the copy of
the ledger within a second, or at its next start.

**Rejected,** without being built: `/dev/shm` outlasts a kill too, and a clean-up process dies with its control group.

**Cost.** A backup no longer issues trial certificates. It checks that step's inputs: the authority's key, the
revocation lists and `superseded.json`.

**Test.** `test_backup_writes_no_key_to_its_work_directory` and the next in `tests/recovery/test_backup.py`.
