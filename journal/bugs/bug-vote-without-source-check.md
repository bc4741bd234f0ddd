# A release was served after the source changed

## How it showed

A review of the journal (by a model) listed it, and an independent tester (a model) reproduced it:
with the export on one machine, paused or down, an edited file still gave 200. The fault run and the
simulator both excused it.

## Cause

The leader stopped waiting for a slow host whether or not another had checked. `UNREADABLE` meant
both deleted and failed, and counted as no change. On tmpfs, a write through a mapping changes no
timestamp.

## Fix

The log records what each host last found for each file, starting with the publication. A vote
needs, for every holder, a complete check that began after the request, by that host or by one that
holds at least the same files. A failed check is not complete, and neither is one in which a mount
point above the files has changed. Outside ext4, XFS, Btrfs and F2FS, each check for a vote hashes
the files. `site publish` refuses a source that no replica reads, unless `--unwatched` is passed,
and `site unwatch` resumes without a lost holder.

## Test

`tests/faults/test_source_holders.py` (one, two and three holders in mount namespaces, under load,
with a pause, a partition and a kill), `tests/site/test_drift_confirmation.py` and
`tests/store/test_source_files.py`. The checkers' excuses are gone. Tests that asserted a yes vote
without the only holder now assert that it waits; those of suspension now have a second holder.

The fault run's check still skipped a release if the same statistics had been requested at any time
before the drift. A request that was refused, or that got another release, no longer counts
(`tests/faults/test_drift_checks.py`).

Requests that pin an earlier snapshot wait for the check too. That was suspected to be a bug, but a
drift refuses them, so their votes depend on it.

## Cost

With one holder, new releases wait for as long as it is down. A check of 80 MiB on tmpfs takes 127
ms, against under 1 ms on ext4 (means of ten, on a busy machine).

A longer run of that test on a busy machine made 24 changes per holder count, each during a pause,
partition or kill of a random replica. None of the 4,232 requests during a change was served. After
the only holder returned, the first new answer took 0.1 to 0.35 s (11 faults). With a holder left,
releases resumed 0.1 to 0.7 s after the fault began (21 faults).

## Rejected, and what remains

Postponing the vote instead of holding it would rescan every 250 ms. Held prepares could fill the
site's limit on calls in progress, so that limit is now per dataset.

If only one of two separate copies changes while its machine is down, the other's check still
passes. Otherwise a second copy could not restore failover.
