# A site's report of its charges had no size limit in the checkpoint

**Found by** an independent tester (a model), in a review of `bug-quota-exceeded-after-rollback.md`.

**How it showed.** In a unit test, one status with 90,000 invented dataset names made the coordinator's state 8.9 MB.

**Cause.** `ConfirmView` logs an amount for every reported name, since the rollback may have lost that dataset. Unlike an
event, only the frame limit of 16 MiB bounded it.

**Fix.** The leader does not log a report above `MAX_EVENT_BYTES`. The site then stays outdated until it sends a smaller one.

**Test.** `test_oversized_report_of_charges_is_not_logged`.
