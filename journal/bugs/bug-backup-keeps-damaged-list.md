# A backup or a restart accepted a damaged revocation list

**Found by** an independent tester (a model), on running clusters. No released version had it.

**How it showed.** A running replica's `GROUP.crl` was damaged on disk. A backup passed its verification, and the restored group never
became ready. After `cluster restart`, no command reached a group of one.

**Cause.** A boot [now needs intact lists](bug-damaged-revocation-list-fails-open.md), but `check_node_files` did not read them.

**Fix.** It checks their checksums, so both commands fail and name the file.

**Test.** `test_damaged_list_fails_the_check_before_a_restart_or_backup` in `tests/recovery/test_certificates.py`.
