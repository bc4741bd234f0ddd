# Open: a restored and dropped site pays for an attempt that nobody committed

**Found by** the simulator, in seed 1908297.

**How it showed.** A drop left one site. It prepared an attempt, refused that attempt's successor, was rolled back, and was then
dropped too. Its restore listed the attempt as open, and the settlement told it to keep the charge.

**State.** The coordinator did not record the attempt as void. Whether it had the proof to do so is not traced, and no fix was
tried. The site loses budget, and no value is disclosed.

**Test.** `test_restored_and_dropped_site_is_not_charged_for_an_uncommitted_attempt` in `tests/simulation/test_open_seeds.py`
is an expected failure.
