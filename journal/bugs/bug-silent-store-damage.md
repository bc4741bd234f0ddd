# A bit that the device flipped was published

## How it showed

An independent tester (a model) changed one bit without changing `stat`, and got 0 for 1,259.

## Cause

The store was hashed once and then mapped, so the kernel read evicted pages again with no check.

## Fix

A replica reads the file into anonymous memory while hashing it, and scans only that copy. The scan
is unchanged, so its time is as independent of the rows as before, and its SIGBUS handler is gone.
The daily hash evicts the cached pages first. A load checks its temporary files and the new store
against CRCs of what it wrote.

## Test

`test_damage_that_stat_does_not_show_changes_no_result` in `tests/store/test_snapshot.py`, and
`tests/store/test_build_faults.py`.

## Cost

Measured on a 32-core machine at a load average of about 40, alternately with 0.5.0, on 4 million
synthetic rows (a store of 112 MiB). Opening a store takes 0.41 to 0.70 s instead of 0.24 to 0.34. A
load takes 16.4 to 17.8 s of CPU, against 15.2 to 17.4. The memory is no longer reclaimable, so at
most two earlier snapshots stay loaded.

## Rejected, and what remains

Checksums per block would need a new format, and work in every scan. `mlock` needs a privilege, and
does not stop a write through another mapping. Swap space, and DuckDB's temporary files during
`--sql`, remain unchecked by us.
