# Parquet timestamps lost their zone, and durations their unit

**Found by.** An independent tester (a model).

**Symptom.** Midnight in Tokyo loaded as the day before from an INT96 or dictionary-encoded column. Five
seconds loaded as 5000.

**Cause.** Arrow's reader does not restore these columns' types from the stored Arrow schema. A duration
was cast to its count.

**Fix.** The source reads the stored schema itself. A duration is refused, and reaches a query as an
interval. A file that records no zone still loads its stored date.

**Test.** `tests/store/test_misreads.py`.

**Cost.** None.
