"""A front end that has just started."""

import asyncio
from unittest.mock import AsyncMock, Mock

from stickystats.coordinator.api.front_end import process
from stickystats.coordinator.api.messages import Directive
from stickystats.coordinator.api.origins import REPLICA_ORIGINS

ORIGINS = ["https://127.0.0.1:8400", "https://127.0.0.2:8400"]


def test_connections_are_served_only_with_the_replica_origins(monkeypatch):
    served_origins = []

    async def send_report(report):
        await asyncio.sleep(0)  # The reply arrives in a later iteration of the loop.
        return Directive("serving", ORIGINS)

    async def serve_application(application, *arguments):
        served_origins.extend(application[REPLICA_ORIGINS]())

    replica = Mock(channel=AsyncMock(), send_report=send_report)
    monkeypatch.setattr(process, "ReplicaClient", lambda: replica)
    monkeypatch.setattr(process, "serve_application", serve_application)
    asyncio.run(process._FrontEnd().serve(None, [], [], [None]))
    assert served_origins == ORIGINS
