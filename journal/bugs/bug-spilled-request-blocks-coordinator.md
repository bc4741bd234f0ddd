# Reads of a spilled request stopped the coordinator

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** During a site's outage, an analyst with 23 spilled requests of 1.8 MiB called `GET /v1/pending` at a
fifth of the rate limit. Another analyst's releases, on another dataset, took a median of 10.9 s instead of 0.07 s.
Forbidden cancellations of one spilled request had the same effect.

**Cause.** Each access to a spilled request decoded its whole record on the event loop. A cancellation did so in `apply`, on
every replica, before it checked the caller, and then encoded the record again.

**Fix.** The spilling is removed; [request-queue.md](../request-queue.md#removal) has the reasons. The tester's scripts now get
429 or 503 when they fill the queue beyond 80 MiB.

**Test.** `test_large_backlog_is_read_and_refused_without_its_records` in `tests/coordinator/state/admission/test_requesters.py`.
