"""Rolling upgrades to the next protocol version, under the simulator's faults."""

from stickystats.consensus.version_negotiation import VersionNegotiation
from tests.simulation.runner import run_seeds
from tests.simulation.test_simulation import run_passing_seeds
from tests.simulation.upgrades import NEXT_VERSION


def test_rolling_upgrade_keeps_every_promise():
    counters = run_passing_seeds(range(20), "upgrades")
    assert counters["replica upgraded"] and counters["upgrade required"]


def test_version_that_a_replica_lacks_is_detected(monkeypatch):
    accept_header = VersionNegotiation.accept_header

    def assume_next_version(self, sender, group_version, _):
        return accept_header(self, sender, group_version, NEXT_VERSION)

    monkeypatch.setattr(VersionNegotiation, "accept_header", assume_next_version)
    _, failures = run_seeds(range(10), "upgrades")
    assert any(f"version {NEXT_VERSION}" in failure.message for failure in failures)
