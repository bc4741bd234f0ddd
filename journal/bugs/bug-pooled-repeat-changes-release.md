# A pooled request with a margin changed its release

**Found by** an independent tester (a model).

**How it showed.** After t changed twice, a repeat got another analyst's document, or `idempotency_conflict`. A
margin that was too small only under an unused t got 400.

**Cause.** The API tried each threshold that was ever used on the snapshot, oldest first, and stopped at the first
admitted release or error. Another request could later admit the candidate of an older threshold.

**Fix.** Once a snapshot has several thresholds, each pooled admission records its order, and the earliest
candidate wins. An error counts only under the current threshold, if no candidate is admitted.

**Test.** `tests/coordinator/test_pooled_repeats.py`.

**Cost.** One small record per such release. An invalid body is parsed once per earlier threshold.

The simulator later found a remaining case, once its requests passed through the API's parser. A lagging replica built
a repeat under an old t. Meanwhile t changed, the request was published, and t returned. The repeat then looked
current, and got `idempotency_conflict`, or without a key a second draw. A pooled `Admit` now carries the sum of the
sites' event numbers. It is built again if that has changed and the snapshot has used another threshold.
