# One unreadable entry hid every new data file

## How it showed

An independent tester (a model) added an unreadable `export.log` and a readable `part-2.csv` to a
published directory, and got 200.

## Cause

The first `PermissionError` ended the listing, and an unreadable directory counted as unchanged.
`glob.glob` hid the same errors for a query's patterns.

## Fix

A listing continues past an error, for patterns too. A new file is drift. Otherwise the error makes
the check incomplete, so releases wait and the status names the path. A check also no longer opens
`node.lock` or a database, which released the replica's POSIX locks.

## Test

`test_unreadable_directory_is_a_failed_check_and_hides_no_new_file` in
`tests/store/test_source_files.py`.

## Cost

An unreadable log file in a published directory now delays releases until it is readable or removed.
