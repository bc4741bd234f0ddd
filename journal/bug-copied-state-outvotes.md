# A copied state can outvote a correct replica

**Open.** Found by a reviewer (a model), by reading.

**How it shows.** The leader has a wrong record that no round has compared yet, and an empty replica copies its state.
The two then form a majority, and the correct replica is stopped as diverged. It keeps its files, and `cluster resync`
lists what only it holds.

**Cause.** A digest counts as one vote, whether its replica computed the state or copied it.

**Failed attempt.** Each checkpoint and digest named the replica that had computed its state, and a majority counted
distinct origins. A copy became its own origin after a whole pass in which every replica agreed. That passed the test
below, also through a restart. But two copies of a correct state look the same as two of a wrong one. When the third
replica diverged soon after a disk replacement, the group did not go on serving with that replica stopped in 20 of 20
simulated runs, where it does in all 20 without the change. One resync also no longer ended a dispute, which failed 2
of the 8 tests in `tests/recovery/test_divergence.py`.

**Test.** `test_copy_of_a_wrong_record_does_not_outvote_the_correct_one` in `tests/consensus/test_comparison.py`, an
expected failure.
