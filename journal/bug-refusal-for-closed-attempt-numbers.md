# A request is refused for closed attempt numbers

**Open.** Found by the simulator, in seed 1464976. The request gets `site_policy` with "sites refused every attempt number as
closed; send the request again", and the model finds no cause. It is not traced, so the fault may be the model's.

**Test.** The last one of `tests/simulation/test_open_seeds.py` is an expected failure.
