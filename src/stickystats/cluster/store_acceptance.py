"""A steward's acceptance of a store that an earlier version rewrote, if its source is gone."""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import uvloop

from stickystats.runtime.config import GroupConfig, load_group_config
from stickystats.runtime.net.rpc import GroupClient
from stickystats.site.server.methods import AcceptStore, GetRowChecksum, Request, call_method

TIMEOUT_S = 3600.0  # A replica may first have to rewrite the store in this version's format.

ResponseT = TypeVar("ResponseT")


def accept_store(
    site_directory: Path, dataset: str, snapshot: str, confirm: Callable[[list[str]], None]
) -> None:
    """Every replica must answer. `confirm` gets the names of those with a copy, and may raise."""
    config = load_group_config(site_directory)
    if config.role != "site":
        raise ValueError(f"{site_directory} is not a site's directory")
    responses = _call_replicas(config, list(config.peers), GetRowChecksum(dataset, snapshot))
    checksums = {name: checksum for name, checksum in responses.items() if checksum}
    subject = f"snapshot {snapshot!r} of {dataset!r}"
    if not checksums:
        raise ValueError(f"no replica has a consistent store of {subject}; publish it again")
    if len(set(checksums.values())) > 1:
        listing = ", ".join(f"{name} has {item[:4].hex()}" for name, item in checksums.items())
        raise ValueError(f"the rows of {subject} differ ({listing}); publish it again")
    confirm(list(checksums))
    _call_replicas(config, list(checksums), AcceptStore(dataset, snapshot))


def _call_replicas(
    config: GroupConfig, names: list[str], request: Request[ResponseT]
) -> dict[str, ResponseT]:
    async def send_requests() -> list[ResponseT]:
        async with GroupClient(config) as client:
            calls = (call_method(partial(client.call, name), request, TIMEOUT_S) for name in names)
            return await asyncio.gather(*calls)

    return dict(zip(names, uvloop.run(send_requests()), strict=True))
