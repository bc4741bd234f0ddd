"""The operator's commands do not lead to a quorum override while two histories conflict."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
import typer

from stickystats.cli.operator.cluster import show_status
from stickystats.cluster import restart
from stickystats.cluster.monitoring import status as monitoring
from stickystats.cluster.monitoring.status import NodeStatus
from stickystats.consensus.errors import describe_history_conflict

NAMES = ("r1", "r2", "r3")
CONFLICT = describe_history_conflict(["r1"])


def create_statuses(group, conflict):
    """Every replica has rebooted, and the second one reports `conflict`."""
    statuses = [NodeStatus(name, group, 1, "recovering", "", "", "", {"term": 2}) for name in NAMES]
    statuses[1].details["conflicting_replicas"] = ["r1"] if conflict else []
    return statuses


@pytest.mark.parametrize("conflict", [None, CONFLICT])
def test_status_prints_a_conflict_instead_of_the_override(conflict, monkeypatch, capsys, tmp_path):
    statuses = create_statuses("site-01", conflict)
    monkeypatch.setattr(monitoring, "get_cluster_status", lambda _, requires_admin: statuses)
    with pytest.raises(typer.Exit):
        show_status(tmp_path)
    output = capsys.readouterr().out
    assert (f"r2: {CONFLICT}" in output) == bool(conflict)
    assert ("override-quorum" in output) == (not conflict)


@pytest.mark.parametrize("name", NAMES)
def test_override_is_refused_during_a_conflict(name, monkeypatch, tmp_path):
    config = SimpleNamespace(peers=NAMES)
    nodes = [SimpleNamespace(name=item, host="", config=config) for item in NAMES]
    results = [create_statuses("site-01", conflict) for conflict in (CONFLICT, None)]
    client = MagicMock()
    client.__aenter__.return_value.get_statuses = AsyncMock(side_effect=results)
    monkeypatch.setattr(restart, "list_members", lambda _: nodes)
    monkeypatch.setattr(restart, "StatusClient", lambda: client)
    with pytest.raises(ValueError, match=f"r2: {CONFLICT}"):
        restart.check_quorum_override(tmp_path, name)
    assert restart.check_quorum_override(tmp_path, name) == results[1]
