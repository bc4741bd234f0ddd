# Repeating an earlier publication after a restore retired the current snapshot

**Found by** an independent tester (a model).

**How it showed.** A steward published s2 with `--retire-previous`, then s3, and restored a backup. Repeating both
commands, s3 first, made s2 current and retired s3 for good, without a question.

**Cause.** `--retire-previous` bypassed the check for a publication that only replaces lost rows, as `--make-current` does.

**Fix.** Such a publication refuses `--retire-previous` unless `--make-current` is given too.

**Test.** `test_replacing_the_rows_of_earlier_snapshots_keeps_the_current_one` in `tests/recovery/test_site_backups.py`.
