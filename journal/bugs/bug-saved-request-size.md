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

**The whole body.** A rewritten body could still exceed 1 MiB, from an original of 517 KB. That limit applies before a
body is read, so the same exemption would let every caller send larger bodies. Such a body is now written again without
the columns' own bounds. If it is still too large, `/request` returns the statistics as they were sent: the coordinator
keeps them, without the purpose, for each release with over 64 KiB of definitions. That costs up to 1 MiB of disk each.
`tests/coordinator/test_saved_sources.py` shows it.

**Without a stored body.** A release that an earlier version saved, or that a repair recovered from the sites, has only the
terser writer. That wrote `x<>7` as two ranges, which doubled the column's name. It now writes `<>` and `NOT IN`, and omits
the column's bounds in every range. If no body fits even so, `/request` returns 413 instead of a body that the API would
refuse. The same holds for a stored body within 78 bytes of the limit, which has no room for its `snapshot`. Such a release
is still readable by its id. `tests/query/test_request_format.py` shows the refusal, and round-trips every set of a small domain.
