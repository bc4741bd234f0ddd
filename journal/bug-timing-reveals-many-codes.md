# Response time revealed a patient with many codes

**Found by** a [review of the timing](timing-review.md#the-review-of-050) (a model). **Open.**

**How it showed.** Pairs of requests that differ in one patient showed that patient in the time of a site's vote: 0.7 ms
in 200 pairs on a snapshot from before 0.5.0, 58 µs in 8,000 under the OMOP schema, and 17 µs in 60,000 by default.
P9 was then given an exception, which is now removed.

**Cause.** A scan reads one posting for each code of a row that the request matches.

**Test.** `test_a_rows_own_codes_add_no_work` in `tests/store/test_counted_work.py`, expected to fail.
