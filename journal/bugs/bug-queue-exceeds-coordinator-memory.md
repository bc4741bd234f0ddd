# A full queue took 720 MB in a coordinator replica

**Found by** an independent tester (a model).

**How it showed.** During a site's outage, event requests with 1.8 MiB of definitions each raised a replica's peak to 787 MB,
against about 650 MB in the runbook. Without the spilling queue, 38 such requests filled the queue, and the peak was 721 MB.

**Cause.** A checkpoint holds the pending requests in Base64, here about 95 MB. Five copies existed at once: the previous
checkpoint, the new one, its MessagePack row, and two in SQLite, which copies a bound value and then builds a record of it.

**Fix.** A row of over 8 MiB is inserted as `zeroblob`, and written through a blob handle in the same transaction. The same run
then peaked at 510 MB (one run each). Such a row's pages are written twice. The other three copies remain, and the runbook lists them.

**Test.** `tests/runtime/test_large_checkpoints.py`.
