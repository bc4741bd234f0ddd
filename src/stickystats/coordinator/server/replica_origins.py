"""Learns the API addresses of the other coordinator replicas. A configuration has only its own."""

import asyncio
from contextlib import suppress

import msgspec

from stickystats.runtime.config import NodeConfig
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport

METHOD = "get_api_origin"
POLL_INTERVAL_S = 2.0
FILE_NAME = "replica-origins.json"

_decode_origins = msgspec.json.Decoder(dict[str, str]).decode


class ReplicaOrigins:
    """An unreachable replica keeps its last origin, also over a restart: its pages may be open."""

    def __init__(self, config: NodeConfig, transport: Transport) -> None:
        self._config = config
        self._transport = transport
        self._has_reply = asyncio.Event()
        self._path = config.data_directory / FILE_NAME
        self._origins = {config.name: config.format_api_origin()}
        with suppress(OSError, ValueError):  # The peers supply what a missing or damaged file had.
            self._add_missing_origins(_decode_origins(self._path.read_bytes()))
        transport.register_method(METHOD, self._handle_call)

    def get_origins(self) -> list[str]:
        return sorted(self._origins.values())

    async def run(self) -> None:
        """Poll the other replicas until cancelled."""
        names = self._config.peers.keys() - {self._config.name}
        await asyncio.gather(self._save_origins(), *map(self._poll_replica, names))

    async def _poll_replica(self, name: str) -> None:
        while True:
            with suppress(RpcError):
                reply = await self._transport.call_replica(name, METHOD, b"", POLL_INTERVAL_S)
                origins = _decode_origins(reply)
                self._add_missing_origins(origins)
                self._origins[name] = origins[name]
                self._has_reply.set()
            await asyncio.sleep(POLL_INTERVAL_S)

    def _add_missing_origins(self, origins: dict[str, str]) -> None:
        for name, origin in origins.items():
            if name in self._config.peers and origin.isprintable():
                self._origins.setdefault(name, origin)

    async def _save_origins(self) -> None:
        saved_content = msgspec.json.encode(self._origins)
        while True:
            await self._has_reply.wait()
            self._has_reply.clear()
            if (content := msgspec.json.encode(self._origins)) != saved_content:
                with suppress(OSError):  # The next iteration retries.
                    await asyncio.to_thread(write_private_file, self._path, content)
                    saved_content = content

    async def _handle_call(self, _: bytes) -> bytes:
        return msgspec.json.encode(self._origins)
