# A saved release's request got 413

**Found by.** An independent tester (a model).

**Symptom.** The request of `zip <> '00000'` listed the 9,999 other values.

**Cause.** It printed the canonical set, without the schema.

**Fix.** `query/compact_format.py` writes a large set as the cheapest mix of spans, exceptions and listed
values.

A filter could still grow past 64 KiB, since `size>3` is written with both bounds. So that limit does not apply
to a request that is pinned and repeats a saved release (`CanonicalRequest.size_error`).

**Tests.** `tests/query/test_request_format.py`, and `test_filter_above_the_size_limit_can_only_repeat_a_saved_release`
on a running cluster.

**Cost.** A pinned request with an oversized filter is canonicalized before it gets 413. Four filters of 0.9 MB took
0.4 to 1.6 s of CPU each, and 0.3 to 1.8 s when split into 16 filters within the limit.

**Alternatives.** The complement alone does not suffice: `zip < '10000'` has 10,000 values on each side. A terser
writer cannot guarantee the original's length: that is the minimization of a Boolean formula.

**Still open.** The whole rewritten body can exceed 1 MiB: `test_request_near_the_body_limit_round_trips` starts from
517 KB. That limit applies before a body is read, so the same exemption would let every caller send larger bodies.
Storing each original body would cover new releases alone, and was not tried.
