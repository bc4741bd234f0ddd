"""A replica's connections: to its own group, and between sites and coordinators.

Of two replicas of a group, the one with the smaller name dials. Every site replica dials every
coordinator replica. Messages on one connection arrive in order; a message is dropped if its
connection is down or its send buffer is over the bound.
"""

import asyncio
import logging
import random
import socket
import ssl
import time
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import cached_property, partial
from typing import Protocol

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.runtime.config import (
    COORDINATOR_GROUP,
    ConfigError,
    NodeConfig,
    is_loopback,
    parse_address,
)
from stickystats.runtime.net import congestion
from stickystats.runtime.net.addresses import MOVES_FRAME_PREFIX, AddressBook
from stickystats.runtime.net.connection import (
    ADMIN_NAME,
    Channel,
    Connection,
    HandshakeError,
    create_socket,
    create_tls_context,
    dial_connection,
)
from stickystats.runtime.net.downloads import DownloadServer
from stickystats.runtime.net.joining import JOIN_TIMEOUT_S, JoinServer
from stickystats.runtime.net.proxy import Proxy, ProxyRefusal
from stickystats.runtime.net.restore_guard import RestoreGuard
from stickystats.runtime.net.revocation_recovery import READ_LISTS_METHOD, RevocationRecovery
from stickystats.runtime.net.revocations import REVOCATION_FRAME_PREFIX, REVOCATION_METHOD
from stickystats.runtime.net.rpc import Handler, RpcClient, RpcError, RpcServer, check_identity
from stickystats.runtime.net.site_port import SitePort
from stickystats.runtime.net.tls import create_tls_server
from stickystats.runtime.net.trust import TrustStore
from stickystats.runtime.tasks import TaskOwner

MIN_RETRY_S = 0.02
MAX_RETRY_S = 0.25  # A refused TCP connection costs microseconds, so the retry can be frequent.
MAX_HANDSHAKE_RETRY_S = 2.0
MAX_CONNECTIONS_PER_SITE = 16
REDIAL_PERIOD_S = MAX_HANDSHAKE_RETRY_S + 0.5  # Within it, every running site replica dials again.
_CONTROL_PREFIXES = (REVOCATION_FRAME_PREFIX, MOVES_FRAME_PREFIX, congestion.WARM_UP_PREFIX)

logger = logging.getLogger(__name__)


class Listener(Protocol):
    """Connection events alternate per name, starting with `True`; messages come in between."""

    def on_replica_message(self, name: str, payload: bytes) -> None: ...

    def on_replica_connection(self, name: str, is_connected: bool) -> None: ...

    def on_peer_message(self, peer: Peer, payload: bytes) -> None: ...

    def on_peer_connection(self, peer: Peer, is_connected: bool) -> None: ...


def _schedule_warm_up(connection: Connection) -> None:
    asyncio.get_running_loop().call_later(
        random.uniform(0, congestion.MAX_WARM_UP_DELAY_S),
        lambda: connection.send(congestion.WARM_UP_PREFIX.ljust(congestion.WARM_UP_BYTES)),
    )


def _schedule_close(connection: Connection, reason: str) -> None:
    """Deliver no further frame. The close is deferred: the caller may be a listener callback."""
    connection.on_frame = lambda frame: None
    asyncio.get_running_loop().call_soon(connection.close, reason)


class Transport:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self.addresses = AddressBook(config)
        self._listener: Listener
        self._links: dict[Peer, Connection] = {}
        self._replica_peers = {name: Peer(config.group, name) for name in config.peers}
        self._rpc_connections: set[Connection] = set()
        self._congested: set[Peer] = set()
        self.revoked_replicas: set[str] = set()  # Peers whose latest certificate was refused.
        self._group_server: asyncio.Server | None = None
        self._tasks = TaskOwner(self.report_failure)
        self._is_closed = False
        # Called if a task that dials or accepts ends with an exception; nothing restarts it.
        self.on_failure: Callable[[Exception], None] = partial(logger.error, "a task failed: %r")
        # Called when part of a large message has arrived from a replica of any group.
        self.on_partial_input: Callable[[Peer, int], None] = lambda peer, size_bytes: None
        self.on_sites: Callable[[Collection[str]], None] = lambda names: None
        self.on_version_mismatch: Callable[[str], None] = lambda site: None
        self.join_server: JoinServer | None = None  # Set by a coordinator.
        self._group_context = self._create_context(is_server=False)
        self.trust = TrustStore(config, lambda pem: self._get_site_port().trust_authority(pem))
        self.proxy = Proxy(config.proxy) if config.proxy else None
        self._restore_guard = RestoreGuard(
            config, self.addresses, self.trust.revocations.is_revoked
        )
        self._restore_connections: set[Connection] = set()
        self._trusted_since_s: dict[str, float] = {}  # By site.
        # By site and sender: a peer's lists, whose authority this replica may not have applied yet.
        self._unverified_lists: dict[str, dict[Peer, bytes]] = {}
        self._site_port = (
            SitePort(config, self._create_site_connection) if config.site_address else None
        )
        self._link_addresses: dict[Peer, str] = {}  # Of the latest successful dial.
        self.download_server = DownloadServer(self.report_failure)
        self._rpc_server = RpcServer(self.report_failure)
        self.register_method("connections", self._report_connections)
        self.register_method(REVOCATION_METHOD, self._exchange_revocations)
        self._rpc_client = self.create_rpc_client()
        self._list_recovery = RevocationRecovery(config, self.trust, self.create_rpc_client())
        self.register_method(READ_LISTS_METHOD, self._list_recovery.read_lists)

    def create_rpc_client(self) -> RpcClient:
        client = RpcClient(self._config.group, self.addresses.peers, self._group_context)
        client.is_revoked = self.trust.is_revoked
        return client

    def create_download_client(self) -> RpcClient:
        """At a site, return a client for the coordinator replicas that are connected."""
        links = self._link_addresses.keys() & self.get_connected_peers()
        addresses = {peer.replica: self._link_addresses[peer] for peer in links}
        client = RpcClient(COORDINATOR_GROUP, addresses, self._peer_context, "download", self.proxy)
        client.is_revoked = self.trust.is_revoked
        return client

    async def start(self, listener: Listener) -> None:
        """Bind the ports and start dialing. Raises `ConfigError` if a port cannot be bound."""
        config = self._config
        self._listener = listener
        if self._restore_guard.is_pending:
            await self._restore_guard.check_group_ports(self._group_context)
        if self._restore_guard.is_pending:
            await self._restore_guard.check_coordinators(self._peer_context, self.proxy)
        self._group_server = await create_tls_server(
            partial(self._create_inbound_connection, self._accept_replica),
            await self._bind_socket(config.peers[config.name]),
            self._create_context(is_server=True),
        )
        await self._group_server.start_serving()
        self._recover_damaged_lists(self.trust.revocations.problems)
        if config.site_address and self._site_port:
            await self._site_port.bind(await self._bind_socket(config.site_address))
            self._tasks.start_task(self._site_port.serve())
        for name, peer in self._replica_peers.items():
            if name > config.name:
                self._tasks.start_task(self._maintain_link(peer, self._group_context, None))
        if config.coordinators:
            self._tasks.start_task(self._dial_coordinators(self._peer_context))

    @cached_property
    def _peer_context(self) -> ssl.SSLContext:
        config = self._config
        files = (config.certificate_file, config.key_file, config.coordinator_authority_file)
        return create_tls_context(*files, is_server=False)

    async def _dial_coordinators(self, context: ssl.SSLContext) -> None:
        retry_s = MAX_RETRY_S
        while self._restore_guard.is_pending:
            await asyncio.sleep(retry_s)
            retry_s = min(1.2 * retry_s, MAX_HANDSHAKE_RETRY_S)
            await self._restore_guard.check_coordinators(context, self.proxy)
        for name in self._config.coordinators:
            peer = Peer(COORDINATOR_GROUP, name)
            self._tasks.start_task(self._maintain_link(peer, context, self.proxy))

    def close(self) -> None:
        """Close everything, with no further listener callbacks."""
        self._is_closed = True
        self._tasks.close()
        if self._group_server:
            self._group_server.close()
        if self.join_server:
            self.join_server.close()
        self._rpc_server.close()
        self._list_recovery.close()
        self._rpc_client.close()
        for connection in (
            *self._links.values(),
            *self._rpc_connections,
            *self._restore_connections,
        ):
            connection.flush()
            connection.close("the transport is closed")
        if self._site_port:
            self._site_port.close()

    def report_failure(self, error: Exception) -> None:
        self.on_failure(error)

    def send_to_peer(self, peer: Peer, payload: bytes) -> None:
        """Write `payload` in the next loop iteration, together with what else is queued then."""
        if connection := self._links.get(peer):
            self._record_send(peer, payload, connection.send(payload))

    def send_messages(
        self, replica_messages: list[tuple[str, bytes]], peer_messages: list[tuple[Peer, bytes]]
    ) -> None:
        """Write the messages now, with one write per connection and this group's first."""
        connections: dict[Connection, None] = {}
        messages = []
        for name, payload in replica_messages:
            messages.append((self._replica_peers[name], payload))
        for peer, payload in messages + peer_messages:
            if connection := self._links.get(peer):
                connections[connection] = None
                if not (is_queued := connection.queue_frame(payload)) or self._congested:
                    self._record_send(peer, payload, is_queued)
        for connection in connections:
            connection.flush()

    def _record_send(self, peer: Peer, payload: bytes, is_queued: bool) -> None:
        if is_queued:
            self._congested.discard(peer)
        elif peer not in self._congested:
            self._congested.add(peer)
            extra = {"group": peer.group, "replica": peer.replica, "size_bytes": len(payload)}
            logger.warning("dropping messages over the frame or send buffer limit", extra=extra)

    def get_connected_peers(self) -> list[Peer]:
        """Return the connected replicas of other groups."""
        return [peer for peer in self._links if peer.group != self._config.group]

    def get_replica_connections(self) -> list[Connection]:
        return [self._links[peer] for peer in self._replica_peers.values() if peer in self._links]

    def register_method(self, name: str, handler: Handler) -> None:
        self._rpc_server.handlers[name] = handler

    async def call_replica(
        self, replica: str, method: str, payload: bytes, timeout_s: float
    ) -> bytes:
        return await self._rpc_client.call(replica, method, payload, timeout_s)

    async def call_leader(self, method: str, payload: bytes, timeout_s: float) -> bytes:
        return await self._rpc_client.call_leader(method, payload, timeout_s)

    def set_site_authorities(self, authorities: Mapping[str, bytes]) -> None:
        """Accept, for each site, the leaves issued by its PEM authority; disconnect the rest."""
        changed_sites = self.trust.set_site_authorities(authorities)
        self._trusted_since_s |= dict.fromkeys(changed_sites, time.monotonic())
        self._recover_damaged_lists(changed_sites)
        for site in changed_sites:
            for sender, pem in self._unverified_lists.pop(site, {}).items():
                self._merge_peer_lists(sender, site, pem)
        for peer in self._replica_peers.values():
            self._send_revocations(peer, changed_sites)
        self._get_site_port().set_site_count(len(self.trust.site_authorities))
        self.on_sites(self.trust.site_authorities.keys())
        for peer in self.get_connected_peers():
            if peer.group in changed_sites:
                # Also if its leaf is still valid: a new connection resends the site's revocation
                # list, which was ignored if the new authority had signed it.
                _schedule_close(self._links[peer], f"the authority of {peer.group} has changed")

    def _recover_damaged_lists(self, groups: Collection[str]) -> None:
        for group in self.trust.revocations.problems.keys() & groups:
            self._tasks.start_task(self._list_recovery.recover_lists(group))

    def _get_site_port(self) -> SitePort:
        assert self._site_port is not None
        return self._site_port

    def _disconnect_revoked_peers(self) -> None:
        self._rpc_client.close()
        for connection in (*self._links.values(), *self._rpc_connections):
            try:
                self._check_revocation(connection)
            except HandshakeError as error:
                _schedule_close(connection, str(error))

    async def _exchange_revocations(self, pem: bytes) -> bytes:
        try:
            self._update_revocations(self._config.group, pem)
            self.trust.revocations.save_lists()  # A reply confirms that they are durable.
        except (ValueError, OSError) as error:
            raise RpcError(str(error)) from error
        return self.trust.revocations.get_pem(self._config.group)

    def _receive_revocations(self, peer: Peer, frame: bytes) -> None:
        group, _, pem = frame.removeprefix(REVOCATION_FRAME_PREFIX).partition(b"\n")
        name = group.decode(errors="replace")
        try:
            if name in (self._config.group, peer.group, COORDINATOR_GROUP):
                self._update_revocations(name, pem)
            elif peer.group == self._config.group == COORDINATOR_GROUP:
                self._merge_peer_lists(peer, name, pem)
        except (ValueError, OSError) as error:
            logger.warning("ignored a revocation list", extra={"peer": peer, "reason": error})

    def _merge_peer_lists(self, sender: Peer, site: str, pem: bytes) -> None:
        """Take the lists of `site` from another coordinator replica.

        They precede its Raft messages, so a replica has its quorum's lists before it can serve.
        """
        if site in self.trust.site_authorities:
            with suppress(ValueError, OSError):  # A failed write is repeated.
                self._update_revocations(site, pem)
        if pem != self.trust.revocations.get_pem(site):
            self._unverified_lists.setdefault(site, {})[sender] = pem

    def _update_revocations(self, group: str, pem: bytes) -> None:
        is_retrying = bool(self.trust.revocations.unsaved_groups)
        previous_pem = self.trust.revocations.get_pem(group)
        try:
            self.trust.update_revocations(group, pem)
        finally:
            if self.trust.revocations.unsaved_groups and not is_retrying:
                self._tasks.start_task(self._list_recovery.save_lists())
            if self.trust.revocations.get_pem(group) != previous_pem:
                logger.info("updated a revocation list", extra={"group": group})
                self._disconnect_revoked_peers()
                for peer in list(self._links):
                    self._send_revocations(peer, {group})

    def _send_revocations(self, peer: Peer, groups: Collection[str]) -> None:
        for frame in self.trust.create_revocation_frames(peer.group, groups):
            self.send_to_peer(peer, frame)

    def _receive_moves(self, sender: Peer, frame: bytes) -> None:
        if sender.group not in (COORDINATOR_GROUP, self._config.group):
            return
        if self.addresses.receive_frame(sender.replica, frame):
            for peer in self._links:
                if peer.group != COORDINATOR_GROUP:
                    self._send_moves(peer)

    def _send_moves(self, peer: Peer) -> None:
        if frame := self.addresses.create_frame(peer.group):
            self.send_to_peer(peer, frame)

    async def _report_connections(self, _: bytes) -> bytes:
        return msgspec.msgpack.encode(self.get_connected_peers())

    def _create_context(self, *, is_server: bool) -> ssl.SSLContext:
        config = self._config
        try:
            return create_tls_context(
                config.certificate_file, config.key_file, config.authority_file, is_server=is_server
            )
        except OSError as error:
            raise ConfigError(
                f"cannot load certificate {config.certificate_file}, key {config.key_file} "
                f"and authority {config.authority_file}: {error}"
            ) from error

    async def _bind_socket(self, address: str) -> socket.socket:
        loop = asyncio.get_running_loop()
        try:
            candidates = await loop.getaddrinfo(
                *self._config.get_bind_address(address), type=socket.SOCK_STREAM
            )
            family, _, _, _, socket_address = min(candidates, key=lambda entry: entry[0])
            stream = create_socket(family)
            stream.bind(socket_address)
        except OSError as error:
            raise ConfigError(f"cannot listen on {address}: {error.strerror}") from error
        return stream

    def _create_inbound_connection(self, authorize: Callable[[Connection], None]) -> Connection:
        return Connection(partial(self._authorize_inbound, authorize))

    def _create_site_connection(self) -> Connection:
        connection = self._create_inbound_connection(self._accept_site)
        connection.on_version_mismatch = self._report_version_mismatch
        return connection

    def _report_version_mismatch(self, connection: Connection) -> None:
        with suppress(HandshakeError):
            self._check_revocation(connection)
            self.trust.check_site(connection)
            self.on_version_mismatch(connection.identity.group)

    async def _maintain_link(
        self, peer: Peer, context: ssl.SSLContext, proxy: Proxy | None
    ) -> None:
        channel: Channel = "replica" if peer.group == self._config.group else "peer"
        closed = asyncio.Event()
        loop = asyncio.get_running_loop()

        def authorize(connection: Connection) -> None:
            check_identity(connection.identity, *peer)
            self._check_revocation(connection)
            # Otherwise, if only A of {A, B, C} also listed D and E, B and C could elect A. It would
            # make D and E trusted, and {B, C} and {A, D, E} would be disjoint quorums.
            if (names := connection.remote_peer_names) and names != self._config.peers.keys():
                raise HandshakeError(
                    f"{self._config.name} and {peer.replica} list different peers in node.toml; "
                    "a group's replicas are fixed, so restore the original list"
                )
            self._attach_link(connection, closed.set)

        retry_s, failure_count = MIN_RETRY_S, 0
        last_reasons: dict[str, str] = {}  # By address.
        while True:
            candidates = self.addresses.list_candidates(peer)
            address = candidates[failure_count % len(candidates)]
            closed.clear()
            max_retry_s = MAX_RETRY_S
            try:
                connection = Connection(authorize, channel)
                await dial_connection(connection, address, context, proxy)
                self._link_addresses[peer] = address
                if channel == "peer" and not is_loopback(parse_address(address)[0]):
                    _schedule_warm_up(connection)
                connected_at = loop.time()
                await closed.wait()
                last_reasons.clear()
                if loop.time() - connected_at > MAX_HANDSHAKE_RETRY_S:
                    retry_s = MIN_RETRY_S
            except OSError as error:
                failure_count += 1
                if isinstance(error, HandshakeError | ProxyRefusal | ConnectionResetError):
                    max_retry_s = MAX_HANDSHAKE_RETRY_S
                if (reason := str(error) or type(error).__name__) != last_reasons.get(address):
                    last_reasons[address] = reason
                    extra = {"replica": peer.replica, "address": address, "reason": reason}
                    logger.info("cannot connect; retrying", extra=extra)
            retry_s = min(retry_s, max_retry_s)
            await asyncio.sleep(retry_s * random.uniform(0.7, 1.0))
            retry_s *= 2

    def _authorize_inbound(
        self, authorize: Callable[[Connection], None], connection: Connection
    ) -> None:
        try:
            self._check_revocation(connection)
            authorize(connection)
        except HandshakeError as error:
            logger.warning("refused a connection", extra={"reason": error})
            raise

    def _accept_replica(self, connection: Connection) -> None:
        config = self._config
        group, name, *_ = connection.identity
        is_replica = group == config.group and name in config.peers
        if connection.channel == "rpc" and (
            is_replica or (group, name) == (config.group, ADMIN_NAME)
        ):
            self._rpc_connections.add(connection)
            connection.on_frame = partial(self._rpc_server.receive_request, connection)
            connection.on_close = partial(self._rpc_connections.discard, connection)
        elif connection.channel == "replica" and is_replica and name < config.name:
            connection.peer_names = frozenset(config.peers)
            self._attach_link(connection)
        else:
            raise HandshakeError(f"{group}/{name} may not open channel {connection.channel!r}")

    def _accept_site(self, connection: Connection) -> None:
        if connection.channel == "join" and self.join_server:
            return self.join_server.accept_connection(connection)
        self.trust.check_site(connection)
        group, name, *_ = connection.identity
        if connection.channel == "restore":
            return self._accept_restore_query(connection)
        if connection.channel == "download":
            # It ends with the replica's link, so the same limit, revocation and removal apply.
            if Peer(group, name) not in self._links:
                raise HandshakeError(f"{group}/{name} must connect before it downloads")
            return self.download_server.accept_connection(connection)
        others = sum(peer.group == group and peer.replica != name for peer in self._links)
        if others >= MAX_CONNECTIONS_PER_SITE:
            raise HandshakeError(f"site {group} has {MAX_CONNECTIONS_PER_SITE} connections")
        self._attach_link(connection)

    def _accept_restore_query(self, connection: Connection) -> None:
        """Tell a site's `RestoreGuard` which certificates of that site are connected."""
        group, connections = connection.identity.group, self._restore_connections
        if time.monotonic() < self._trusted_since_s[group] + REDIAL_PERIOD_S:
            raise HandshakeError(f"other replicas of {group} may not have connected yet")
        if sum(other.identity.group == group for other in connections) >= MAX_CONNECTIONS_PER_SITE:
            raise HandshakeError(f"site {group} has {MAX_CONNECTIONS_PER_SITE} connections")

        def send_identities(_: bytes) -> None:
            links = [link for peer, link in self._links.items() if peer.group == group]
            connection.send(msgspec.json.encode([link.identity for link in links]))

        connections.add(connection)
        connection.on_frame = send_identities
        connection.on_close = partial(connections.discard, connection)
        asyncio.get_running_loop().call_later(JOIN_TIMEOUT_S, connection.close, "timeout")

    def _check_revocation(self, connection: Connection) -> None:
        if self._is_closed:
            raise HandshakeError("the transport is closed")
        if (group := connection.identity.group) in self.trust.revocations.problems:
            raise HandshakeError(f"{self._config.name} cannot read its revocation list of {group}")
        if self.trust.is_revoked(connection.identity):
            peer = Peer(group, connection.identity.name)
            # A replaced machine has the name of a replica whose own link is valid.
            has_other_link = self._links.get(peer, connection) is not connection
            if (
                group == self._config.group
                and connection.channel == "replica"
                and not has_other_link
            ):
                self.revoked_replicas.add(peer.replica)
            raise HandshakeError(f"certificate {connection.identity.serial:x} is revoked")

    def _attach_link(
        self, connection: Connection, on_close: Callable[[], None] | None = None
    ) -> None:
        peer = Peer(connection.identity.group, connection.identity.name)
        listener = self._listener
        notify: Callable[[bool], None]
        if connection.channel == "replica":
            deliver = partial(listener.on_replica_message, peer.replica)
            notify = partial(listener.on_replica_connection, peer.replica)
        else:
            deliver = partial(listener.on_peer_message, peer)
            notify = partial(listener.on_peer_connection, peer)
        extra = {"group": peer.group, "replica": peer.replica}

        def receive_frame(frame: bytes) -> None:
            if not frame.startswith(_CONTROL_PREFIXES):
                deliver(frame)
            elif frame.startswith(REVOCATION_FRAME_PREFIX):
                self._receive_revocations(peer, frame)
            elif frame.startswith(MOVES_FRAME_PREFIX):
                self._receive_moves(peer, frame)

        def add_link() -> None:
            if previous := self._links.get(peer):
                previous.close("replaced by a newer connection")
            self._links[peer] = connection
            if connection.channel == "replica":
                self.revoked_replicas.discard(peer.replica)
            connection.on_close = remove_link
            logger.info("connected", extra=extra)
            self._send_revocations(peer, self.trust.revocations.lists)
            self._send_moves(peer)
            if connection.channel == "peer":
                # A proxy's kernel answers TCP keepalives although the tunnel's far side is lost,
                # so both ends send their own. The receiver discards padding, of any size.
                connection.repeat_keepalive(partial(connection.send, congestion.WARM_UP_PREFIX))
                connection.close_if_silent()
            notify(True)

        def remove_link() -> None:
            del self._links[peer]
            if download := self.download_server.connections.get(peer):
                download.close(connection.close_reason)
            if connection.channel == "replica":
                self.addresses.moves.pop(peer.replica, None)
            self._congested.discard(peer)
            if on_close:
                on_close()
            if not self._is_closed:
                logger.info("disconnected", extra={**extra, "reason": connection.close_reason})
                notify(False)

        connection.on_frame = receive_frame
        connection.on_partial_input = partial(self.on_partial_input, peer)
        connection.on_established = add_link
