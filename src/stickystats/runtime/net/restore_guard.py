"""Keeps a replica that was restored from a backup from displacing the group's running original.

The restored replica has the original's name, and a revocation list that covers the original's
certificates. Its first link would replace the original's connection and deliver that list. So until
it has found no original, it opens only connections that have neither effect.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.runtime.config import COORDINATOR_GROUP, ConfigError, NodeConfig
from stickystats.runtime.files import write_private_file
from stickystats.runtime.net.addresses import AddressBook
from stickystats.runtime.net.connection import Connection, Identity, dial_connection
from stickystats.runtime.net.joining import call_site_port
from stickystats.runtime.net.proxy import Proxy

# Beside `node.toml`. It holds the `not_before_s` of the certificates that the restore issued.
MARKER_NAME = "restored.v1"

logger = logging.getLogger(__name__)


class OriginalStillRunning(ConfigError):
    def __init__(self, config: NodeConfig, names: Iterable[str]) -> None:
        directory = config.authority_file.parent
        super().__init__(
            f"{directory} was restored from a backup, but the original of {config.group} is still "
            f"connected ({', '.join(sorted(set(names)))}). To test a backup, use `stickystats "
            "backup verify`. To replace the original, stop it, or revoke it with `stickystats "
            f"backup take-over {directory}`"
        )


def get_marker_path(config: NodeConfig) -> Path:
    return config.key_file.with_name(MARKER_NAME)


def write_restore_marker(config: NodeConfig, not_before_s: int) -> None:
    write_private_file(get_marker_path(config), str(not_before_s).encode())


def read_restore_marker(config: NodeConfig) -> float | None:
    """Return None without a marker. With a damaged one, every certificate predates the restore."""
    try:
        return int(get_marker_path(config).read_bytes())
    except FileNotFoundError:
        return None
    except ValueError:
        return float("inf")


async def read_peer_identities(peers: Mapping[str, str], context: ssl.SSLContext) -> list[Identity]:
    """Return the certificates that answer at the group ports `peers`."""

    async def read_identity(address: str) -> Identity:
        connection = Connection(lambda _: None, "rpc")
        with suppress(OSError):
            await dial_connection(connection, address, context)
        connection.close("only the certificate was needed")
        return connection.identity

    identities = await asyncio.gather(*map(read_identity, peers.values()))
    return [identity for identity in identities if identity.name in peers]


class RestoreGuard:
    """Both checks raise `OriginalStillRunning`."""

    def __init__(
        self, config: NodeConfig, addresses: AddressBook, is_revoked: Callable[[Identity], bool]
    ) -> None:
        self._config = config
        self._addresses = addresses
        self._is_revoked = is_revoked
        self.is_pending = read_restore_marker(config) is not None
        self._logged_reasons: dict[str, str] = {}  # By address.

    async def check_group_ports(self, context: ssl.SSLContext) -> None:
        self._check_identities(await read_peer_identities(self._addresses.peers, context))
        if not self._config.coordinators:
            self._delete_marker()

    async def check_coordinators(self, context: ssl.SSLContext, proxy: Proxy | None) -> None:
        """End `is_pending` if any replica answers: the others' addresses may be outdated."""
        answers = await asyncio.gather(
            *(self._list_connected(name, context, proxy) for name in self._config.coordinators)
        )
        self._check_identities([identity for answer in answers for identity in answer or ()])
        if any(answer is not None for answer in answers):
            self._delete_marker()

    async def _list_connected(
        self, name: str, context: ssl.SSLContext, proxy: Proxy | None
    ) -> list[Identity] | None:
        for address in set(self._addresses.list_candidates(Peer(COORDINATOR_GROUP, name))):
            try:
                answer = await call_site_port(name, address, context, proxy, "restore", b"")
                return msgspec.json.decode(answer, type=list[Identity])
            except (OSError, ValueError) as error:
                if (reason := str(error)) != self._logged_reasons.get(address):
                    self._logged_reasons[address] = reason
                    extra = {"replica": name, "address": address, "reason": reason}
                    logger.info("cannot connect; retrying", extra=extra)
        return None

    def _check_identities(self, identities: list[Identity]) -> None:
        """A peer that was restored earlier, on another machine, is not revoked here."""
        if names := [
            identity.name
            for identity in identities
            if identity.name == self._config.name or self._is_revoked(identity)
        ]:
            raise OriginalStillRunning(self._config, names)

    def _delete_marker(self) -> None:
        get_marker_path(self._config).unlink(missing_ok=True)
        self.is_pending = False
