# A pinned margin followed the redirect of a fixed cost

**Found by** an independent tester (a model) from reading, and shown on real processes by another. Version 0.5.0 has it too.

**How it showed.** After a drop from 3 sites to 2 with t = 1, pooled margins of 42 to 47 got a half-width of 49.

**Cause.** On the old snapshot, the margin resolves to the cost of a superseded `rho` request, whose redirect any request could follow.

**Fix.** A redirect that can widen intervals is marked, and a margin gets `snapshot_retired`. Listing its requests' digests
failed: a third tester (a model) showed that reworded repeats then lost their keys, and a 17th spelling its release.

**Tests.** The last two of `tests/coordinator/test_pooled_repeats.py`.
