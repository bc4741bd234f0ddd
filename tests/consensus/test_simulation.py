import pytest

from stickystats.consensus.history import HistoryConflicts
from stickystats.consensus.lineage import Lineage
from tests.consensus import history_simulation
from tests.consensus.simulation import run_seeds
from tests.support.raft_cluster import SafetyViolation


def test_fixed_seeds_are_safe_and_live():
    statistics = run_seeds(range(150))
    assert all(statistics[name] > 50 for name in ("transfers", "rollbacks", "set aside", "reads"))
    assert all(statistics[f"election: {reason}"] > 5 for reason in ("silent", "slow", "transfer"))


def test_seed_replays_identically():
    assert run_seeds([3]) == run_seeds([3])


def test_no_replica_discards_a_committed_entry_after_a_fork():
    statistics = history_simulation.run_seeds(range(50))
    assert all(statistics[f"fork: {kind}"] > 10 for kind in ("override", "restore", "old disks"))
    assert all(statistics[name] > 30 for name in ("lost disks", "resyncs without a leader"))


@pytest.mark.parametrize(
    ("owner", "method_name", "result"),
    [(HistoryConflicts, "accept_message", True), (Lineage, "conflicts_with", False)],
)
def test_simulation_detects_a_missing_history_check(monkeypatch, owner, method_name, result):
    monkeypatch.setattr(owner, method_name, lambda *_: result)
    with pytest.raises(SafetyViolation, match="copied a state without command"):
        history_simulation.run_seeds(range(20))
