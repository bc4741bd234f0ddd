# Edges from a float32 `np.arange` kept their rounding error

**Found by** an independent tester (a model): `np.arange(18.5, 19.5, 0.1, dtype="float32")` released a bin
`[18.7, 18.9)`, because the server rounds 18.800001 up to a unit.

**Cause.** The client removes only errors of a float64's size.

**Fix.** A float32 vector that equals, bit for bit, the range that its first two items define is replaced with that
range in exact arithmetic, wherever the result has at most six digits. A tolerance was rejected: it would also remove
the deliberate offset of `[0, 10, 20.000002]`.

**What remains.** A slice of such a range, a list of its items and a float32 running sum have no such proof.

**Test.** `test_computed_edges_have_no_rounding_error` in `tests/client/test_arguments.py`.
