"""Which replica checks the sources of a host, after replicas have moved."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stickystats.protocol.messages import encode
from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.net.addresses import AddressBook
from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.site.server.methods import CheckSources
from stickystats.site.server.sources.source_routes import SourceRoutes

REQUEST = CheckSources("people", (), b"id")


@pytest.fixture
def addresses(tmp_path):
    peers = {"r1": "leader:1", "r2": "holder:2", "r3": "holder:3"}
    fields = {"coordinators": {}, "has_moved": None, "key_file": tmp_path / "private.key"}
    return AddressBook(SimpleNamespace(peers=peers, **fields))


def create_channel(host):
    """Return a channel that answers each call with a report from `host`, or fails without one."""

    async def call_replica(method, payload, timeout_s):
        if host is None:
            raise RpcUnavailable("no connection")
        return encode(SourceReport(host, b""))

    return call_replica


def test_check_goes_to_the_replica_that_has_stayed(addresses):
    channels = {"r2": create_channel("new"), "r3": create_channel("holder")}
    routes = SourceRoutes(addresses.hosts, channels)
    addresses.set_address("r2", "new:2")
    for host in ("holder", "new"):
        assert asyncio.run(routes.call_host(host, REQUEST)).host == host
    addresses.set_address("r3", "new:3")
    assert asyncio.run(routes.call_host("holder", REQUEST)) == "unreachable"


def test_paused_replica_does_not_hide_another_on_its_host(addresses):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    routes = SourceRoutes(addresses.hosts, {"r2": wait_forever, "r3": create_channel("holder")})
    assert asyncio.run(routes.call_host("holder", REQUEST)).host == "holder"


def test_host_that_answers_with_an_error_is_not_unreachable(addresses):
    routes = SourceRoutes(addresses.hosts, {"r2": AsyncMock(side_effect=RpcError("failed"))})
    assert asyncio.run(routes.call_host("holder", REQUEST)) == "failed"


@pytest.mark.parametrize(("host", "is_accepted"), [("holder", True), ("", False), ("new", False)])
def test_forwarded_report_counts_only_for_its_own_host(addresses, host, is_accepted):
    addresses.set_address("r3", "other:3")
    routes = SourceRoutes(addresses.hosts, {"r2": create_channel(None), "r3": create_channel(host)})
    assert (asyncio.run(routes.call_host("holder", REQUEST)) != "unreachable") == is_accepted
