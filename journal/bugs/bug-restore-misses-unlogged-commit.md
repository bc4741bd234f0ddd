# Open: a restored site is not charged for a commit that a cheating coordinator did not log

**Found by** the simulator, in seed 1827118: "values left site-b without a charge".

**Cause.** The cheating coordinator sent both sites a commit for which it had logged no votes. One site committed, and was then
restored from an earlier backup. A drop superseded the attempt, and the coordinator's log declared it void, so the site never
charged it again.

**State.** No fix was tried. It is a case of a coordinator that conceals lost charges: the site has lost its own record, and
its restore has no other source than the coordinator, which could as well omit the attempt.

**Test.** `test_restored_site_is_charged_for_a_cheating_coordinators_unlogged_commit` in `tests/simulation/test_open_seeds.py`
is an expected failure.
