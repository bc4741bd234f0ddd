"""The addresses that a replica dials, and how a moved coordinator replica's become known.

After `cluster replace`, a coordinator replica announces its addresses to its peers. While it is
connected, they pass them on to sites and clients. The replacement revokes its old certificate, so
two announcements for one name never compete, and none needs a version. A site's replicas also tell
each other what they have learned, for a new one whose configured addresses are all outdated.

A replica that never moved announces nothing: a site or client may be configured to reach it through
a tunnel or a load balancer.
"""

import logging
import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.runtime.config import NodeConfig, parse_address
from stickystats.runtime.files import write_private_file

MOVES_FRAME_PREFIX = b"\xc1moves 1\n"
LEARNED_ADDRESSES_NAME = "moved-coordinators.json"
# An address comes from another organisation, and is written into a proxy's CONNECT request.
_ADDRESS_PATTERN = re.compile(r"[\w.:\[\]-]{1,300}")

logger = logging.getLogger(__name__)


class Move(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    site_address: str
    api_origin: str


def get_learned_path(config: NodeConfig) -> Path:
    """It is beside the configuration, so that a replica with an empty disk can still connect."""
    return config.key_file.with_name(LEARNED_ADDRESSES_NAME)


def read_learned_addresses(config: NodeConfig) -> dict[str, str]:
    """Any connected coordinator replica supplies what a missing or damaged file had."""
    with suppress(OSError, ValueError):
        content = get_learned_path(config).read_bytes()
        return _select_addresses(config, msgspec.json.decode(content, type=dict[str, str]))
    return {}


def _select_addresses(config: NodeConfig, addresses: Mapping[str, str]) -> dict[str, str]:
    """Return those of the configured coordinator replicas. Raises ValueError for an invalid one."""
    for address in addresses.values():
        if not _ADDRESS_PATTERN.fullmatch(address):
            raise ValueError("an address has an invalid character or length")
        parse_address(address)
    return {name: address for name, address in addresses.items() if name in config.coordinators}


class AddressBook:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self.peers = dict(config.peers)  # Updated in place, since RPC clients share it.
        self.hosts = {name: parse_address(it)[0] for name, it in self.peers.items()}  # Likewise.
        self._coordinators = dict(config.coordinators)
        self._learned_addresses = self._saved_addresses = read_learned_addresses(config)
        self._peer_addresses: dict[str, dict[str, str]] = {}  # What each site peer has learned.
        # Of a coordinator: its own move, and those of its connected peers.
        self.moves: dict[str, Move] = {}
        if config.has_moved and config.site_address:
            self.moves[config.name] = Move(config.site_address, config.format_api_origin())

    def set_address(self, name: str, address: str) -> None:
        if name in self.peers:
            self.peers[name], self.hosts[name] = address, parse_address(address)[0]
        else:
            self._coordinators[name] = address

    def list_candidates(self, peer: Peer) -> list[str]:
        """Return the addresses to try in turn. The certificate shows who answers at each."""
        if peer.group == self._config.group:
            return [self.peers[peer.replica]]
        tables = (self._learned_addresses, self._coordinators, *self._peer_addresses.values())
        return list(dict.fromkeys(it[peer.replica] for it in tables if peer.replica in it))

    def create_frame(self, recipient_group: str) -> bytes | None:
        moves = self.moves
        if self._config.role == "site" and recipient_group == self._config.group:
            moves = {name: Move(address, "") for name, address in self._learned_addresses.items()}
        return MOVES_FRAME_PREFIX + msgspec.json.encode(moves) if moves else None

    def receive_frame(self, sender: str, frame: bytes) -> bool:
        """Handle a peer's or a coordinator replica's frame. Return whether to pass on a change."""
        try:
            moves = msgspec.json.decode(frame[len(MOVES_FRAME_PREFIX) :], type=dict[str, Move])
            addresses = {name: move.site_address for name, move in moves.items()}
            addresses = _select_addresses(self._config, addresses)
        except (ValueError, RecursionError) as error:
            logger.warning("ignored a replica's move", extra={"replica": sender, "reason": error})
            return False
        if self._config.role == "site" and sender in self.peers:
            self._peer_addresses.setdefault(sender, {}).update(addresses)
        elif self._config.role == "site":
            previous_addresses = self._learned_addresses
            self._learned_addresses = previous_addresses | addresses
            self._save_learned_addresses()
            return self._learned_addresses != previous_addresses
        elif sender in moves and self.moves.get(sender) != moves[sender]:
            self.moves[sender] = moves[sender]
            return True
        return False

    def _save_learned_addresses(self) -> None:
        """After an error, the next frame tries again."""
        if (addresses := self._learned_addresses) != self._saved_addresses:
            logger.info("learned the addresses of moved coordinator replicas", extra=addresses)
            try:
                write_private_file(get_learned_path(self._config), msgspec.json.encode(addresses))
                self._saved_addresses = addresses
            except OSError as error:
                logger.warning("cannot save those addresses", extra={"reason": error})
