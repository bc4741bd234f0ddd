# Response time revealed a patient with many codes

**Found by** a [review of the timing](../timing-review.md#the-review-of-050) (a model). **Reduced, and still open.**

**How it showed.** Pairs of requests that differ in one patient showed that patient in the time of a site's vote: 0.7 ms
in 200 pairs on a snapshot from before 0.5.0, 58 µs in 8,000 under the OMOP schema, and 17 µs in 60,000 by default.
P9 was then given an exception, which is now removed.

**Cause.** A scan reads one posting for each code of a row that the request matches.

**Fix.** A scan with `has_code` ends with a random delay, which follows the schema's limit on codes.
[privacy.md](../../docs/privacy.md#the-delay-for-codes) has its cost, and the pairs that detection still needs.

| Choice | Reason |
|---|---|
| Gamma, not exponential or uniform | The fastest of N exponential delays is about 1 / N of the mean. A gamma delay of shape k and mean m has Fisher information k² / ((k − 2) m²) about a shift, which is least at k = 4. |
| No deadline | An analyst could overrun the one of 0.4.0. |
| On the scan's thread | With a timer, the start of the next queued scan would show the true end. A batch is now sorted by store, so that alternating snapshots cannot multiply the delay. |
| Stores of 0.5.0 count as unlimited | That version skipped the limit when it rebuilt an existing id, and did not record it. The manifest now does. Counting the codes would make the delay depend on one row. |

**Probes.** Reconstructions of the first two [found no difference](../../docs/privacy.md#measured-bound) in twice their pairs.
Nor did the third, in 120,000. The probes of the kernel alone were not repeated.

**What remains.** Averaging defeats any additive delay. Equal work would need padding to a private count.

**Tests.** `tests/site/test_code_delay.py`. For what remains,
`test_a_rows_own_codes_add_no_work` in `tests/store/test_counted_work.py`, expected to fail.
