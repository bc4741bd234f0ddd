# `earlier` was null although an answer was saved

**Found by** two independent testers (models).

**Cause.** The search followed the last 64 charges of the request's first statistic. Other requests pushed the
answer out of those, and after a drop a release can be saved without a charge.

**Fix.** Each publication writes one record under the hash of its definitions, as pooled ones did already. After
an upgrade, the leader has the old catalogue indexed, 64 releases per log entry.

**Test.** `tests/coordinator/test_earlier.py`.

**Cost.** A record of 97 bytes with a random key per release.
