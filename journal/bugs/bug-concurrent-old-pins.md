# The second of two concurrent uses of an old pin is refused

**Found by** the final check of 0.7.0: after a site's return, a request got `snapshot_retired` for a pin that should work. Nothing was charged.

**Cause.** The first use of an old pin records its equivalent under the returning roster, and has the API parse the request again.
A second command that was built before that entry found the equivalent recorded, and was refused for its old roster.

**Fix.** Every command with such a pin is parsed again, unless its idempotency key keeps the old network snapshot.

**Test.** `tests/coordinator/state/test_concurrent_old_pins.py`.
