"""Seeds of a large run that fail a check. See journal/bug-three-failing-simulator-seeds.md."""

import pytest

from tests.simulation.runner import run_seeds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model may be too strict")
@pytest.mark.parametrize("seed", [1290772, 1305738, 1306112])
def test_seed_passes(seed):
    assert run_seeds([seed])[1] == []
