# A drift did not end while a machine that saw it was down

## How it showed

The fault run showed it, and its checker excused it. An independent tester (a model) reproduced it.

## Cause

Only the host that reported a change could report the restore.

## Fix

Each host reports a hash of its files' inode numbers and ctimes. Hosts with equal hashes share
storage, so a later complete check by one stands for another that is unavailable. This also covers a
deletion.

## Test

`test_drift_on_several_hosts_ends_with_the_restore_even_if_one_is_down` in
`tests/site/test_drift.py`.

## Cost

None measured.

## Rejected, and what remains

Letting any holder clear the drift would serve releases after a known change, whenever the machine
with the changed copy is down and a stale second copy exists. So the drift of a separate copy stays
until its host returns, or `site unwatch --host`.
