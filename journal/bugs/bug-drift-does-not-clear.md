# A drift did not end while a machine that saw it was down

## How it showed

The fault run showed it, and its checker excused it. An independent tester (a model) reproduced it.

## Cause

Only the host that reported a change could report the restore.

## Fix

Each host reports which file system and path it reads, from the kernel's mount table. On shared
storage, a later complete check by one host stands for another that is unavailable. This also covers
a deletion. The first fix compared inode numbers and ctimes, which
[was wrong for cloned disks](bug-separate-copy-clears-drift.md).

## Test

`test_drift_on_several_hosts_ends_with_the_restore_even_if_one_is_down` in
`tests/site/test_drift.py`.

## Cost

None measured.

## Rejected, and what remains

Letting any holder clear the drift would serve releases after a known change, whenever the machine
with the changed copy is down and a stale second copy exists. So the drift of a separate copy stays
until its host returns, or `site unwatch --host`.
