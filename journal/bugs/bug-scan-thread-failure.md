# One failed thread start blocked heavy releases for good

## How it showed

An independent tester (a model) limited a leader's address space for 2 s.

## Cause

The scheduler took the slot before it started the thread, and the exception was only logged.

## Fix

The batch fails with that error, so the vote is postponed and asked for again. The slot stays free.

## Test

`test_failed_thread_start_is_the_result_and_takes_no_slot` in `tests/site/test_scheduler.py`.

## Cost

None.
