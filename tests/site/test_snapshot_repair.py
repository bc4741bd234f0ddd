"""Publishing an earlier snapshot makes it current only if a replica could already serve it."""

from types import SimpleNamespace

import pytest

from stickystats.runtime.net.rpc import RpcError
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.methods import CanServeStore, ListStoreFiles
from stickystats.steward.operations import _has_intact_store


@pytest.mark.parametrize(
    ("listing", "can_serve", "expected"),
    [
        ({"data": 1}, True, True),
        ({"data": 1}, False, False),
        ({"data": 1}, RpcError("down"), False),
        ({}, True, False),
        ("verifying", True, False),
    ],
)
def test_store_must_be_verified_and_servable_without_a_retry(listing, can_serve, expected):
    responses = {ListStoreFiles: listing, CanServeStore: can_serve}
    client = SimpleNamespace(call_replicas=lambda request, _: {"r1": responses.pop(type(request))})
    assert _has_intact_store(client, StoreKey("people", "s1", b"fingerprint")) is expected
