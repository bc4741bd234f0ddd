"""The states in which `cluster resync` must not discard a replica's state."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.cluster import resync
from stickystats.cluster.monitoring.status import NodeStatus


def create_status(name, state="recovering", **details):
    defaults = {"is_diverged": False, "is_disputed": True, "leader": "a", "differing_replicas": []}
    defaults["needs_state_transfer"] = False
    return NodeStatus(name, "site-01", 1, state, "", "", "", defaults | details)


@pytest.mark.parametrize(
    ("other_statuses", "message"),
    [
        ([create_status("a", "leader", is_disputed=False), create_status("c")], "still comparing"),
        ([create_status("a"), create_status("c", "down")], "would lose its quorum"),
        (
            [create_status("a", "down"), *(create_status(name, leader="c") for name in "cde")],
            "not known to differ from a running replica",
        ),
    ],
)
def test_resync_refuses_while_a_dispute_is_incomplete(monkeypatch, other_statuses, message):
    statuses = [create_status("b", differing_replicas=["a"]), *other_statuses]
    members, client = [Mock(status=status) for status in statuses], AsyncMock()
    for member in members:
        member.name = member.status.name
    client.__aenter__.return_value, client.__aexit__.return_value = client, False
    client.get_statuses.side_effect = lambda nodes: [node.status for node in nodes]
    monkeypatch.setattr(resync, "StatusClient", lambda: client)
    with pytest.raises(ValueError, match=message):
        asyncio.run(resync._plan_resync(members[0], members))
    client.call.assert_not_called()
