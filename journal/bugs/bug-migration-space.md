# With the documented free space, a large store was never migrated

## How it showed

An independent tester (a model) upgraded a store of 216 MiB with 536 MiB free.

## Cause

The writer backed an array of all code ids, 381 MiB here, with a file that the estimate omitted.

## Fix

A migration writes only its new file. It gathers code ids in memory, in passes of 512 MiB. If the
file outgrows the estimate, the writer only counts the remaining bytes, so the status and the next
attempt have the real size.

## Test

`test_migration_writes_codes_in_passes_and_uses_no_temporary_file` and the test after it, in
`tests/compatibility/test_store_migration.py`.

## Cost

Up to 512 MiB of memory, and one more decoding of the column per further 512 MiB of ids.
