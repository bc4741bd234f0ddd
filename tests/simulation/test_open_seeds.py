"""Seeds that fail; see journal/bug-open-simulator-seeds.md."""

import pytest

from tests.simulation.runner import run_seeds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not known")
@pytest.mark.parametrize(("seed", "preset"), [(1005531, "swarm"), (900648, "coordinator_restores")])
def test_seed_keeps_every_promise(seed, preset):
    _, failures = run_seeds([seed], preset)
    assert not failures
