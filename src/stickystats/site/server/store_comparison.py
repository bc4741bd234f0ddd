"""Compares the rows of a migrated store with those of the peers' copies.

Versions 0.4.0 and 0.5.0 could lose data in a migration, and give the result a valid checksum. Each
replica migrated its own copy, so a comparison between them can find that. Two copies with
equal rows may descend from one migration, whatever their bytes, so no majority of migrated copies
confirms a store or decides a dispute. A copy that no load can build refutes itself.
"""

import asyncio
import logging
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.store_copies import StoreKey
from stickystats.site.server.methods import Channel, GetRowChecksum, call_method, register_method
from stickystats.site.server.stores import StoreDirectory, Verdict
from stickystats.store.build.row_checksum import INCONSISTENT_ROWS, RowChecksum

CHECKSUM_TIMEOUT_S = 10.0

logger = logging.getLogger(__name__)


def compare_checksums(
    own: RowChecksum, others: Collection[RowChecksum], peer_count: int
) -> Verdict:
    if own.rows == INCONSISTENT_ROWS:
        return "refuted"
    if source_rows := {item.rows for item in (own, *others) if not item.is_migrated}:
        return "confirmed" if own.rows in source_rows else "refuted"
    if any(item.rows != own.rows for item in others):
        return "disputed"
    is_independent = any(item.file != own.file for item in others)
    return "confirmed" if is_independent and len(others) == peer_count else "unknown"


async def _fetch_checksums(key: StoreKey, peers: dict[str, Channel]) -> list[RowChecksum | None]:
    """None stands for a peer that has yet to migrate. Removes unavailable peers from `peers`."""
    checksums: list[RowChecksum | None] = []
    for peer, channel in list(peers.items()):
        try:
            checksums.append(await call_method(channel, GetRowChecksum(key), CHECKSUM_TIMEOUT_S))
        except RpcUnavailable:
            del peers[peer]
        except RpcError:
            continue  # That peer may have no copy to compare.
        if any(item and not item.is_migrated for item in checksums):
            break
    return checksums


class StoreComparison:
    def __init__(self, stores: StoreDirectory, peers: Mapping[str, Channel]) -> None:
        self._stores = stores
        self._peers = peers
        stores.initial_verdict = "pending"
        self._lock = asyncio.Lock()  # Computing a checksum holds a whole store in memory.

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, GetRowChecksum, self._get_checksum)

    async def compare_stores(self, keys: Iterable[StoreKey]) -> None:
        """A peer that does not answer costs one timeout for all `keys`."""
        available_peers = dict(self._peers)
        for key in keys:
            await self._compare_store(key, available_peers)

    async def _compare_store(self, key: StoreKey, available_peers: dict[str, Channel]) -> None:
        with suppress(OSError):  # `StoreSync` reports and repairs an unreadable store.
            if (previous := self._stores.get_verdict(key)) in (None, "confirmed", "refuted"):
                return
            if (own := await self._get_checksum(GetRowChecksum(key))) is None:
                return
            is_trusted = await asyncio.to_thread(self._stores.has_trust_marker, key, own.file)
            responses = await _fetch_checksums(key, available_peers)
            others = [item for item in responses if item and item.rows != INCONSISTENT_ROWS]
            verdict = compare_checksums(own, others, len(self._peers))
            if verdict == "confirmed" or (verdict == "unknown" and len(others) == len(self._peers)):
                await asyncio.to_thread(self._stores.write_trust_marker, key, own.file)
            elif verdict == "unknown":
                if previous not in ("pending", "incomplete") or not available_peers:
                    return
                if not is_trusted and None in responses:
                    return  # That peer can dispute the store once it has migrated its copy.
                if not is_trusted and len(available_peers) < len(self._peers):
                    verdict = "incomplete"
            if verdict != previous:
                self._stores.verdicts[own.file] = verdict
                details = {"snapshot": key.snapshot, "verdict": verdict}
                level = logging.ERROR if verdict in ("disputed", "refuted") else logging.INFO
                logger.log(level, "compared a migrated store with its peers", extra=details)
            if verdict in ("disputed", "refuted"):
                await asyncio.to_thread(self._stores.delete_trust_marker, key)

    async def _get_checksum(self, request: GetRowChecksum) -> RowChecksum | None:
        async with self._lock:
            return await asyncio.to_thread(self._stores.get_row_checksum, request.key)
