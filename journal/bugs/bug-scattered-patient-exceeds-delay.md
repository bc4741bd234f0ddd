# A patient with scattered events added more time than the delay hides

**Found by** a model, while it measured the worst case of a scan by `source_code`. The patient has each of 65,535 codes once, in a
block of 8 million events, and the caches are cold. A filter on a column of 40 bits took 7.3 to 8.7 ms, for a d of 7.2 to 7.8 ms.
That is 80,000 pairs of requests instead of 100,000.

**Cause.** A kernel reads eight values per segment, which can span two cache lines, and prefetched only the line of the 16th byte.
The earlier benchmarks had 501 patients, so everything was in a cache.

**Fix.** It prefetches the first and the last byte. That filter takes 1.0 to 2.4 ms, and those on narrow columns half of their time.

**Test.** `python -m benchmarks.event_scan scattered` fails without it. No unit test does, since a prefetch changes only time.
