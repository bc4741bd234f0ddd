# A hung source file system on the leader blocked every release

## How it showed

An independent tester (a model) blocked `stat` on the leader's machine. Releases waited although two
other machines had the files, and no problem was reported.

## Cause

The local check had no timer, and a host that had begun a hash was awaited without limit.

## Fix

The local host is timed like the others, and skipped once another holder has checked. A check
answers `hashing` only while it makes progress, and `pending` after a second without. The status
names the host. Checks run on a daemon thread, so a hung one does not block the exit.

## Test

`test_hung_check_on_the_leader_is_skipped_once_another_holder_has_checked` in
`tests/site/test_drift_confirmation.py`.

## Cost

None measured.

## Rejected, and what remains

Polling used to start a new pass each time, which relied on the cached digest. That would never
finish on a file system that is hashed for every vote, so a poll now names its check.
