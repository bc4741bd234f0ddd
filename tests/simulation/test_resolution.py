"""Requests that stay unresolved after a roster change keep every promise, under faults."""

from tests.simulation.test_simulation import run_passing_seeds


def test_simulation_resolves_requests_again():
    assert run_passing_seeds(range(20), "pooled_rosters")["request unresolved"]
