# A build used the space that is reserved for the log

## How it showed

An independent tester (a model) published a snapshot that did not fit, and a replica on the same
disk exited.

## Cause

Only uploads checked the free space.

## Fix

Every temporary file and the store claim their space first (`store/disk_space.py`). DuckDB may spill
to half of the usable space.

## Test

`test_load_leaves_the_space_that_is_reserved_for_the_log` in `tests/store/test_build_faults.py`.

## Cost

A load fails with up to 256 MiB still free.
