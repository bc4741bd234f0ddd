"""Replaces a replica's damaged revocation lists with those of its group's other replicas.

Any one of them may be an impostor with a certificate that only the damaged list revokes. So the
other replicas that answer must be a majority of the whole group, and their lists are merged.
"""

import asyncio
import logging
from contextlib import suppress

from stickystats.runtime.config import NodeConfig
from stickystats.runtime.net.rpc import RpcClient, RpcError
from stickystats.runtime.net.trust import TrustStore

READ_LISTS_METHOD = "read_revocations"
CALL_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 0.25

logger = logging.getLogger(__name__)


class RevocationRecovery:
    def __init__(self, config: NodeConfig, trust: TrustStore, client: RpcClient) -> None:
        self._config = config
        self._trust = trust
        self._client = client
        client.is_revoked = trust.revocations.is_revoked  # By the lists that are still readable.

    async def read_lists(self, payload: bytes) -> bytes:
        if not self._trust.revocations.is_intact(group := payload.decode()):
            raise RpcError(f"this replica has no intact revocation list of {group}")
        return self._trust.revocations.get_pem(group)

    async def recover_lists(self, group: str) -> None:
        """Return once peers have replaced the lists of `group`, or their files are readable."""
        store, peers = self._trust.revocations, self._config.peers
        logger.error("problem detected", extra={"problem": store.problems.get(group)})
        while group in store.problems:
            calls = (self._fetch_lists(name, group) for name in peers if name != self._config.name)
            pems = [pem for pem in await asyncio.gather(*calls) if pem is not None]
            with suppress(OSError):  # The next iteration repeats a failed read or write.
                store.load_lists(group, authority := self._trust.get_authority(group))
                if group in store.problems and len(pems) > len(peers) // 2:
                    store.replace_damaged_lists(group, pems, authority)
            if group in store.problems:
                await asyncio.sleep(RETRY_INTERVAL_S)
        logger.info("recovered a revocation list", extra={"group": group})

    async def save_lists(self) -> None:
        """Repeat a failed write, as on a full disk, until it succeeds."""
        while self._trust.revocations.unsaved_groups:
            await asyncio.sleep(RETRY_INTERVAL_S)
            with suppress(OSError):
                self._trust.revocations.save_lists()

    async def _fetch_lists(self, replica: str, group: str) -> bytes | None:
        try:
            return await self._client.call(
                replica, READ_LISTS_METHOD, group.encode(), CALL_TIMEOUT_S
            )
        except RpcError:
            return None

    def close(self) -> None:
        self._client.close()
