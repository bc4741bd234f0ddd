"""Real transports on loopback, in one process."""

import asyncio
import contextlib
import errno
import functools
import socket
import ssl
import struct
import time
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from stickystats.cluster.certificates.credentials import renew_certificates
from stickystats.cluster.provisioning import groups
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.consensus.interface import Peer
from stickystats.runtime.config import (
    ConfigError,
    load_group_config,
    load_node_config,
    parse_address,
)
from stickystats.runtime.net import congestion, framing, site_port
from stickystats.runtime.net import connection as connection_module
from stickystats.runtime.net.certificates import (
    create_authority,
    get_not_before_s,
    get_serial,
    issue_certificate,
)
from stickystats.runtime.net.connection import (
    Connection,
    HandshakeError,
    Hello,
    create_tls_context,
    dial_connection,
)
from stickystats.runtime.net.revocations import Revocations, create_revocation_list
from stickystats.runtime.net.rpc import GroupClient, NotLeader, RpcError, RpcUnavailable
from stickystats.runtime.net.transport import MAX_CONNECTIONS_PER_SITE, Transport

TIMEOUT_S = 30
COORDINATOR = Peer("coordinator", "coordinator-r1")
SITE = Peer("site-01", "site-01-r1")


class RecordingListener:
    def __init__(self):
        self.events = asyncio.Queue()

    def record_event(self, source, value):
        self.events.put_nowait((source, value))

    on_replica_message = on_replica_connection = record_event
    on_peer_message = on_peer_connection = record_event

    async def expect_events(self, *events):
        assert [await self.events.get() for _ in events] == list(events)


class Deployment:
    """One coordinator replica and two sites of two replicas."""

    def __init__(self, directory):
        self.directory = directory
        self.transports = []
        addresses = (f"127.0.0.1:{port}" for port in allocate_ports(7))
        coordinator = groups.CoordinatorAddresses(*(next(addresses) for _ in range(3)))
        self.site_address = coordinator.site
        authority = groups.create_coordinator_directory(
            directory / "coordinator", {COORDINATOR.replica: coordinator}, has_api_tls=False
        )
        self.authorities = {}
        for site in ("site-01", "site-02"):
            peers = {name: next(addresses) for name in groups.get_replica_names(site, 2)}
            _, self.authorities[site] = groups.create_site_directory(
                directory / site, site, peers, {COORDINATOR.replica: coordinator.site}, authority
            )

    def load_config(self, name):
        return load_node_config(self.directory / name.rpartition("-")[0] / name / "node.toml")

    def get_address(self, name):
        return self.load_config(name).peers[name]

    async def start_node(self, name, **overrides):
        transport = Transport(msgspec.structs.replace(self.load_config(name), **overrides))
        self.transports.append(transport)
        listener = RecordingListener()
        await transport.start(listener)
        return transport, listener

    async def start_coordinator(self):
        transport, listener = await self.start_node(COORDINATOR.replica)
        transport.set_site_authorities(self.authorities)
        await wait_for_listener(self.site_address)
        return transport, listener

    def create_context(self, issuer, group, name, trusted_group):
        """Return a client context with a leaf for `group`/`name` from the authority `issuer`."""
        if isinstance(issuer, str):
            issuer = groups.read_authority(self.directory / issuer)
        files = self.directory / "test.pem", self.directory / "test.key"
        groups.write_credentials(issue_certificate(issuer, group, name), *files)
        authority_file = self.directory / trusted_group / "authority.pem"
        return create_tls_context(*files, authority_file, is_server=False)

    def create_client(self, group):
        return GroupClient(load_group_config(self.directory / group))


async def wait_for_listener(address):
    while True:
        with contextlib.suppress(ConnectionRefusedError):
            _, writer = await asyncio.open_connection(*parse_address(address))
            return writer.close()
        await asyncio.sleep(0.01)


def run_in_loop(test):
    @functools.wraps(test)
    def run_test(deployment, **arguments):
        async def run_with_timeout():
            try:
                await asyncio.wait_for(test(deployment, **arguments), TIMEOUT_S)
            finally:
                for transport in deployment.transports:
                    transport.close()

        uvloop.run(run_with_timeout())

    return run_test


@pytest.fixture
def deployment(tmp_path):
    return Deployment(tmp_path)


@pytest.fixture(params=[site_port.SITES_PER_RELAY, 1], ids=["direct", "relayed"])
def site_port_modes(request, monkeypatch):
    monkeypatch.setattr(site_port, "SITES_PER_RELAY", request.param)


def ignore_frames(connection):
    connection.on_frame = lambda frame: None


async def dial(address, context, channel):
    connection = Connection(ignore_frames, channel)
    await dial_connection(connection, address, context)
    return connection


def send_to_replica(transport, name, *payloads):
    transport.send_messages([(name, payload) for payload in payloads], [])


async def echo_payload(payload):
    return payload


@run_in_loop
async def test_replicas_exchange_ordered_frames_of_any_size(deployment):
    first, first_listener = await deployment.start_node("site-01-r1")
    second, second_listener = await deployment.start_node("site-01-r2")
    await first_listener.expect_events(("site-01-r2", True))
    await second_listener.expect_events(("site-01-r1", True))
    payloads = [bytes([size % 251]) * size for size in (0, 1, 16_381, 3, 5_000_000, *range(2000))]
    send_to_replica(first, "site-01-r2", *payloads)
    send_to_replica(second, "site-01-r1", b"reply")
    await second_listener.expect_events(*(("site-01-r1", payload) for payload in payloads))
    await first_listener.expect_events(("site-01-r2", b"reply"))


@pytest.mark.parametrize("edited_name", ["site-01-r1", "site-01-r2"])
@run_in_loop
async def test_replicas_that_list_different_peers_do_not_link(deployment, edited_name, caplog):
    caplog.set_level("INFO")
    [port], transports = allocate_ports(1), []
    for name in ("site-01-r1", "site-01-r2"):
        added_peers = {"site-01-r0": f"127.0.0.1:{port}"} if name == edited_name else {}
        peers = deployment.load_config(name).peers | added_peers
        transports.append(await deployment.start_node(name, peers=peers))
    while not any("list different peers" in str(vars(record)) for record in caplog.records):
        await asyncio.sleep(0.01)
    dialer, dialer_listener = transports[0]
    assert not dialer.get_connected_peers() and dialer_listener.events.empty()


@run_in_loop
async def test_frames_survive_every_split_of_the_stream(deployment):
    payloads = [b"", b"a", b"bcdefg"]
    stream = b"".join(struct.pack("<I", len(payload)) + payload for payload in payloads)
    for chunk_bytes in range(1, len(stream) + 1):
        connection, frames = Connection(lambda _: None), []
        connection.on_frame = frames.append
        for offset in range(0, len(stream), chunk_bytes):
            connection.data_received(stream[offset : offset + chunk_bytes])
        assert frames == payloads


@pytest.mark.parametrize("names", [("site-01-r1", "site-01-r2"), ("site-01-r2", "site-01-r1")])
@run_in_loop
async def test_closed_connection_is_reported_and_reestablished(deployment, names):
    survivor, listener = await deployment.start_node(names[0])
    for _ in range(2):
        restarted, restarted_listener = await deployment.start_node(names[1])
        await listener.expect_events((names[1], True))
        send_to_replica(survivor, names[1], b"after")
        await restarted_listener.expect_events((names[0], True), (names[0], b"after"))
        restarted.close()
        await listener.expect_events((names[1], False))
        send_to_replica(survivor, names[1], b"dropped")


@run_in_loop
async def test_send_buffer_and_frame_size_are_bounded(deployment, monkeypatch):
    monkeypatch.setattr(connection_module, "MAX_GROUP_FRAME_BYTES", 1000)
    first, first_listener = await deployment.start_node("site-01-r1")
    _, second_listener = await deployment.start_node("site-01-r2")
    await first_listener.expect_events(("site-01-r2", True))
    send_to_replica(first, "site-01-r2", bytes(1001), bytes(1000), b"over the buffer bound")
    send_to_replica(first, "site-01-r2", b"last")
    await second_listener.expect_events(
        *(("site-01-r1", value) for value in (True, bytes(1000), b"last"))
    )


@run_in_loop
async def test_frame_larger_than_the_send_buffer_is_delivered(deployment):
    first, first_listener = await deployment.start_node("site-01-r1")
    _, second_listener = await deployment.start_node("site-01-r2")
    await first_listener.expect_events(("site-01-r2", True))
    payload = bytes(connection_module.MAX_SEND_BUFFER_BYTES + 1)
    send_to_replica(first, "site-01-r2", payload)
    await second_listener.expect_events(("site-01-r1", True), ("site-01-r1", payload))


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_site_dials_coordinator_until_its_authority_is_removed(deployment):
    site, site_listener = await deployment.start_node(SITE.replica)
    coordinator, coordinator_listener = await deployment.start_coordinator()
    await site_listener.expect_events((COORDINATOR, True))
    site.send_to_peer(COORDINATOR, b"vote")
    await coordinator_listener.expect_events((SITE, True), (SITE, b"vote"))
    coordinator.set_site_authorities({"site-02": deployment.authorities["site-02"]})
    await coordinator_listener.expect_events((SITE, False))
    await site_listener.expect_events((COORDINATOR, False))
    context = deployment.create_context("site-01", *SITE, "coordinator")
    with pytest.raises(HandshakeError, match="not certified by the authority of site-01"):
        await dial(deployment.site_address, context, "peer")
    coordinator.set_site_authorities(deployment.authorities)
    await coordinator_listener.expect_events((SITE, True))


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_revocation_under_an_unannounced_authority_applies_at_its_announcement(deployment):
    authority = create_authority(SITE.group)
    authorities = authority.certificate + deployment.authorities[SITE.group]
    config = deployment.load_config("site-01-r2")
    config.authority_file.write_bytes(authorities)
    revocations = Revocations(frozenset([get_serial(config.certificate_file.read_bytes())]))
    pem = create_revocation_list(*authority, 1, revocations)
    config.authority_file.with_name("site-01.crl").write_bytes(pem)
    site, site_listener = await deployment.start_node(SITE.replica)
    coordinator, listener = await deployment.start_coordinator()
    await site_listener.expect_events((COORDINATOR, True))
    site.send_to_peer(COORDINATOR, b"after the list")
    await listener.expect_events((SITE, True), (SITE, b"after the list"))
    coordinator.set_site_authorities({SITE.group: authorities})
    while coordinator.trust.revocations.get_revocations(SITE.group) != revocations:
        await asyncio.sleep(0.01)
    files = config.certificate_file, config.key_file, config.coordinator_authority_file
    with pytest.raises(HandshakeError, match="is revoked"):
        await dial(deployment.site_address, create_tls_context(*files, is_server=False), "peer")


@run_in_loop
async def test_revocation_applies_on_a_full_disk_and_is_saved_later(deployment, monkeypatch):
    config = deployment.load_config("site-01-r2")
    revocations = Revocations(frozenset([get_serial(config.certificate_file.read_bytes())]))
    pem = create_revocation_list(
        *groups.read_authority(config.authority_file.parent), 1, revocations
    )
    config.authority_file.with_name("site-01.crl").write_bytes(pem)
    files = config.certificate_file, config.key_file, config.coordinator_authority_file
    with monkeypatch.context() as context:
        write_file = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
        context.setattr("stickystats.runtime.net.revocations.write_private_file", write_file)
        await deployment.start_node(SITE.replica)
        coordinator, _ = await deployment.start_coordinator()
        while not write_file.called:
            await asyncio.sleep(0.01)
        with pytest.raises(HandshakeError, match="is revoked"):
            await dial(deployment.site_address, create_tls_context(*files, is_server=False), "peer")
    while coordinator.trust.revocations.unsaved_groups:
        await asyncio.sleep(0.01)
    key_file = deployment.load_config(COORDINATOR.replica).key_file
    assert key_file.with_name("site-01.crl").read_bytes().endswith(pem)


@pytest.mark.parametrize("clock_offset_s", [3600, 2 * 86_400])
@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_cutoff_of_a_clock_that_was_ahead_spares_later_certificates(
    deployment, monkeypatch, clock_offset_s
):
    config, directory = deployment.load_config(SITE.replica), deployment.directory / SITE.group
    authority = groups.read_authority(directory)
    files = config.certificate_file, config.key_file, config.coordinator_authority_file

    def create_list(number, offset_s):
        cutoff_s = get_not_before_s(config.certificate_file.read_bytes()) + offset_s
        revocations = Revocations(cutoffs_s={SITE.replica: cutoff_s})
        return create_revocation_list(*authority, number, revocations)

    for group in (SITE.group, COORDINATOR.group):
        (deployment.directory / group / "site-01.crl").write_bytes(create_list(1, clock_offset_s))
    old_context = create_tls_context(*files, is_server=False)
    renew_certificates(directory)
    new_context = create_tls_context(*files, is_server=False)
    clock = SimpleNamespace(time=lambda: time.time() + clock_offset_s)
    monkeypatch.setattr("stickystats.runtime.net.revocations.time", clock)
    coordinator, _ = await deployment.start_coordinator()
    with pytest.raises(HandshakeError, match="is revoked"):
        await dial(deployment.site_address, old_context, "peer")
    (await dial(deployment.site_address, new_context, "peer")).close("accepted")
    coordinator.trust.update_revocations(SITE.group, create_list(2, 1))
    with pytest.raises(HandshakeError, match="is revoked"):
        await dial(deployment.site_address, new_context, "peer")


@pytest.mark.parametrize(
    ("issuer", "group", "name", "channel"),
    [
        ("site-02", "site-01", "site-01-r1", "peer"),
        ("site-02", "coordinator", "coordinator-r1", "peer"),
        ("coordinator", "site-01", "site-01-r1", "peer"),
        (create_authority("site-01"), "site-01", "site-01-r1", "peer"),
        ("site-01", "site-01", "admin", "peer"),
        ("site-01", "site-01", "site-01-r1", "rpc"),
        ("site-01", "site-01", "site-01-r1", "replica"),
    ],
    ids=lambda value: value if isinstance(value, str) else "unregistered",
)
@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_site_port_refuses(deployment, issuer, group, name, channel):
    _, listener = await deployment.start_coordinator()
    context = deployment.create_context(issuer, group, name, "coordinator")
    with pytest.raises(HandshakeError):
        await dial(deployment.site_address, context, channel)
    assert listener.events.empty()


@pytest.mark.parametrize(
    ("issuer", "group", "name", "channel"),
    [
        ("coordinator", "site-01", "site-01-r1", "replica"),
        ("coordinator", "site-01", "admin", "rpc"),
        ("site-02", "site-02", "admin", "rpc"),
        ("site-01", "site-02", "admin", "rpc"),
        ("site-01", "site-01", "admin", "replica"),
        ("site-01", "site-01", "site-01-r0", "replica"),
        ("site-01", "site-01", "site-01-r1", "peer"),
    ],
)
@run_in_loop
async def test_group_port_refuses(deployment, issuer, group, name, channel):
    _, listener = await deployment.start_node("site-01-r2")
    context = deployment.create_context(issuer, group, name, "site-01")
    with pytest.raises(HandshakeError):
        await dial(deployment.get_address("site-01-r2"), context, channel)
    assert listener.events.empty()


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_client_without_certificate_receives_nothing(deployment):
    await deployment.start_coordinator()
    context = ssl.create_default_context(cafile=deployment.directory / "coordinator/authority.pem")
    context.check_hostname = False
    for address in (deployment.site_address, deployment.get_address(COORDINATOR.replica)):
        reader, writer = await asyncio.open_connection(*parse_address(address), ssl=context)
        hello = msgspec.msgpack.encode(Hello(connection_module.MAX_PROTOCOL_VERSION, "rpc"))
        writer.write(struct.pack("<I", len(hello)) + hello)
        (result,) = await asyncio.gather(reader.read(), return_exceptions=True)
        assert result == b"" or isinstance(result, OSError)
        writer.close()


@pytest.mark.parametrize(
    ("frame", "expected"),
    [
        (msgspec.msgpack.encode(Hello(2, "peer")), b"protocol versions 2 to 2 do not overlap"),
        (msgspec.msgpack.encode(Hello(99, "peer", None, 98)), b"versions 98 to 99 do not overlap"),
        (b"\xc1", b"malformed"),
        (bytes(connection_module.MAX_HELLO_BYTES + 1), b""),
    ],
    ids=["older version", "newer version", "malformed", "too large"],
)
@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_invalid_hello_closes_the_connection(deployment, frame, expected):
    _, listener = await deployment.start_coordinator()
    context = deployment.create_context("site-01", *SITE, "coordinator")
    address = parse_address(deployment.site_address)
    reader, writer = await asyncio.open_connection(*address, ssl=context)
    writer.write(struct.pack("<I", len(frame)) + frame)
    assert expected in await reader.read()
    assert listener.events.empty()
    writer.close()


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_authority_must_name_the_site_that_registers_it(deployment):
    deployment.authorities["site-01"] = deployment.authorities["site-02"]
    await deployment.start_coordinator()
    context = deployment.create_context("site-02", *SITE, "coordinator")
    with pytest.raises(HandshakeError, match="not certified"):
        await dial(deployment.site_address, context, "peer")


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_site_connections_are_bounded_and_replaced_by_name(deployment):
    coordinator, _ = await deployment.start_coordinator()

    async def dial_as(name):
        context = deployment.create_context("site-01", "site-01", name, "coordinator")
        return await dial(deployment.site_address, context, "peer")

    for index in (*range(MAX_CONNECTIONS_PER_SITE), 0):
        await dial_as(f"replica-{index}")
    with pytest.raises(HandshakeError, match="16 connections"):
        await dial_as("another")
    assert len(coordinator.get_connected_peers()) == MAX_CONNECTIONS_PER_SITE


@run_in_loop
async def test_dialer_checks_the_name_of_the_acceptor(deployment):
    await deployment.start_node("site-01-r2")
    config = load_group_config(deployment.directory / "site-01")
    peers = {"site-01-r1": config.peers["site-01-r2"]}
    async with GroupClient(msgspec.structs.replace(config, peers=peers)) as client:
        with pytest.raises(RpcUnavailable, match="expected site-01/site-01-r1"):
            await client.call("site-01-r1", "connections", b"", TIMEOUT_S)


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_revoked_certificate_is_disconnected_and_refused(deployment):
    first, listener = await deployment.start_node("site-01-r1")
    await deployment.start_node("site-01-r2")
    await listener.expect_events(("site-01-r2", True))
    paths = ("site-01/admin.pem", "site-01/site-01-r2/certificate.pem")
    serials = {get_serial((deployment.directory / path).read_bytes()) for path in paths}
    async with deployment.create_client("site-01") as client:
        await client.call("site-01-r1", "connections", b"", TIMEOUT_S)
        authority = groups.read_authority(deployment.directory / "site-01")
        pem = create_revocation_list(*authority, 1, Revocations(frozenset(serials)))
        first._update_revocations("site-01", pem)
        await listener.expect_events(("site-01-r2", False))
        assert first.revoked_replicas == {"site-01-r2"}
        with pytest.raises(RpcUnavailable):
            await client.call("site-01-r1", "connections", b"", TIMEOUT_S)
        with pytest.raises(RpcUnavailable, match="revoked"):
            await client.call("site-01-r1", "connections", b"", TIMEOUT_S)
    with pytest.raises(RpcUnavailable, match="revoked"):
        await first.call_replica("site-01-r2", "connections", b"", TIMEOUT_S)


@run_in_loop
async def test_revoked_certificate_does_not_mark_a_connected_replica_as_revoked(deployment):
    first, listener = await deployment.start_node("site-01-r1")
    await deployment.start_node("site-01-r2")
    await listener.expect_events(("site-01-r2", True))
    identity = first._links[Peer("site-01", "site-01-r2")].identity
    old_identity = identity._replace(serial=identity.serial + 1)
    authority = groups.read_authority(deployment.directory / "site-01")
    revocations = Revocations(frozenset({old_identity.serial}))
    first._update_revocations("site-01", create_revocation_list(*authority, 1, revocations))
    with pytest.raises(HandshakeError, match="is revoked"):
        first._check_revocation(SimpleNamespace(identity=old_identity, channel="replica"))
    assert not first.revoked_replicas


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_site_dials_through_a_connect_proxy(deployment):
    requests = []

    async def copy_stream(reader, writer):
        while data := await reader.read(65536):
            writer.write(data)

    async def serve_tunnel(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        if len(requests) == 1:
            writer.write(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
        else:
            upstream = await asyncio.open_connection(*parse_address(deployment.site_address))
            writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            copies = copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer)
            await asyncio.gather(*copies, return_exceptions=True)
        writer.close()

    _, listener = await deployment.start_coordinator()
    server = await asyncio.start_server(serve_tunnel, "127.0.0.1", 0)
    proxy = f"http://user:p%40ss@127.0.0.1:{server.sockets[0].getsockname()[1]}"
    await deployment.start_node(SITE.replica, proxy=proxy)
    await listener.expect_events((SITE, True))
    server.close()
    assert len(requests) == 2
    assert requests[1].startswith(f"CONNECT {deployment.site_address} HTTP/1.1\r\n".encode())
    assert b"Proxy-Authorization: Basic dXNlcjpwQHNz\r\n" in requests[1]


@run_in_loop
async def test_relays_keep_frames_in_order_and_are_restarted(deployment, monkeypatch):
    monkeypatch.setattr(site_port, "SITES_PER_RELAY", 2)
    coordinator, coordinator_listener = await deployment.start_coordinator()
    site, site_listener = await deployment.start_node(SITE.replica)
    payloads = [bytes([index]) * size for index, size in enumerate((1, 9 << 20, 0, 70_000, 5))]
    for _ in range(2):
        await coordinator_listener.expect_events((SITE, True))
        await site_listener.expect_events((COORDINATOR, True))
        for payload in payloads:
            site.send_to_peer(COORDINATOR, payload)
            coordinator.send_to_peer(SITE, payload)
        await coordinator_listener.expect_events(*((SITE, payload) for payload in payloads))
        await site_listener.expect_events(*((COORDINATOR, payload) for payload in payloads))
        (relay,) = coordinator._site_port._relays
        relay._process.kill()
        await coordinator_listener.expect_events((SITE, False))
        await site_listener.expect_events((COORDINATOR, False))


@run_in_loop
async def test_connection_survives_the_start_of_relays(deployment, monkeypatch):
    coordinator, listener = await deployment.start_coordinator()
    site, site_listener = await deployment.start_node(SITE.replica)
    await listener.expect_events((SITE, True))
    await site_listener.expect_events((COORDINATOR, True))
    monkeypatch.setattr(site_port, "SITES_PER_RELAY", 2)
    coordinator.set_site_authorities(deployment.authorities)
    await deployment.start_node("site-02-r1")
    await listener.expect_events((Peer("site-02", "site-02-r1"), True))
    (relay,) = coordinator._site_port._relays
    assert len(relay.connections) == 1
    site.send_to_peer(COORDINATOR, b"direct")
    await listener.expect_events((SITE, b"direct"))


@run_in_loop
async def test_port_in_use_is_reported(deployment):
    await deployment.start_node("site-01-r1")
    with pytest.raises(ConfigError, match=r"cannot listen on 127.0.0.1:.*in use"):
        await deployment.start_node("site-01-r1")


@run_in_loop
async def test_rpc_returns_results_and_errors(deployment):
    async def raise_error(payload):
        raise RpcError("the budget is too low") if payload else KeyError("bug")

    first, _ = await deployment.start_node("site-01-r1")
    second, _ = await deployment.start_node("site-01-r2")
    second.register_method("echo", echo_payload)
    second.register_method("fail", raise_error)
    call = functools.partial(first.call_replica, "site-01-r2", timeout_s=TIMEOUT_S)
    payloads = [bytes([index]) * index**3 for index in range(50)]
    assert await asyncio.gather(*(call("echo", payload) for payload in payloads)) == payloads
    for method, payload, message in (
        ("fail", b"expected", "^the budget is too low$"),
        ("fail", b"", "failed: KeyError"),
        ("missing", b"", "unknown method 'missing'"),
    ):
        with pytest.raises(RpcError, match=message):
            await call(method, payload)


@run_in_loop
async def test_rpc_fails_on_timeout_and_on_close(deployment):
    transport, _ = await deployment.start_node("site-01-r1")

    async def close_transport(_):
        transport.close()
        await asyncio.Event().wait()

    transport.register_method("block", lambda _: asyncio.Event().wait())
    transport.register_method("close", close_transport)
    async with deployment.create_client("site-01") as client:
        with pytest.raises(RpcUnavailable, match="no response to 'block'"):
            await client.call("site-01-r1", "block", b"", 0.05)
        with pytest.raises(RpcUnavailable, match=r"closed|reset"):
            await client.call("site-01-r1", "close", b"", 10 * TIMEOUT_S)


@run_in_loop
async def test_call_leader_skips_unresponsive_replica_and_retries(deployment):
    attempts = []

    async def serve_third_attempt(payload):
        attempts.append(payload)
        if len(attempts) < 3:
            raise NotLeader
        return b"result"

    # Like a paused process, this accepts TCP connections and never reads.
    silent_server = await asyncio.get_running_loop().create_server(
        asyncio.Protocol, *parse_address(deployment.get_address("site-01-r1"))
    )
    transport, _ = await deployment.start_node("site-01-r2")
    transport.register_method("write", serve_third_attempt)
    async with deployment.create_client("site-01") as client:
        assert await client.call_leader("write", b"", TIMEOUT_S) == b"result"
    silent_server.close()
    async with deployment.create_client("site-02") as client:
        with pytest.raises(RpcUnavailable, match="group site-02 has no reachable leader"):
            await client.call_leader("write", b"", 0.1)


@run_in_loop
async def test_failure_of_a_dialing_task_is_reported(deployment, monkeypatch):
    async def raise_error(*_):
        raise ValueError("invalid address")

    monkeypatch.setattr("stickystats.runtime.net.transport.dial_connection", raise_error)
    transport, _ = await deployment.start_node("site-01-r2")
    failures = asyncio.Queue()
    transport.on_failure = failures.put_nowait
    assert str(await failures.get()) == "invalid address"


@run_in_loop
async def test_open_connection_counts_its_segments(deployment):
    _, coordinator_listener = await deployment.start_coordinator()
    site, site_listener = await deployment.start_node(SITE.replica)
    await coordinator_listener.expect_events((SITE, True))
    await site_listener.expect_events((COORDINATOR, True))
    connection = site._links[COORDINATOR]
    sent_count = connection.read_segment_counts().sent_count
    for _ in range(5):
        site.send_to_peer(COORDINATOR, b"x")
        await coordinator_listener.expect_events((SITE, b"x"))
    assert connection.read_segment_counts() == (sent_count + 5, 0)
    connection.close("end of the test")
    assert connection.read_segment_counts() is None


@run_in_loop
async def test_warm_up_frame_and_restart_of_bbr_change_no_message(deployment, monkeypatch):
    monkeypatch.setattr("stickystats.runtime.net.transport.is_loopback", lambda host: False)
    monkeypatch.setattr(congestion, "MAX_WARM_UP_DELAY_S", 0)
    monkeypatch.setattr("stickystats.runtime.net.tls.RESTART_INTERVAL_S", 0)
    _, coordinator_listener = await deployment.start_coordinator()
    site, site_listener = await deployment.start_node(SITE.replica)
    await coordinator_listener.expect_events((SITE, True))
    await site_listener.expect_events((COORDINATOR, True))
    tls = site._links[COORDINATOR]._transport
    while tls._encrypted_bytes < congestion.WARM_UP_BYTES:
        await asyncio.sleep(0.01)
    site.send_to_peer(COORDINATOR, b"x")
    await coordinator_listener.expect_events((SITE, b"x"))
    option = (socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    with connection_module.create_socket(socket.AF_INET) as new_stream:
        assert tls.get_extra_info("socket").getsockopt(*option) == new_stream.getsockopt(*option)


@run_in_loop
async def test_site_dials_again_if_the_coordinator_is_silent(deployment):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.05)
        patch.setattr(framing.FrameReceiver, "repeat_keepalive", lambda *_: None)
        close_if_silent = Connection.close_if_silent
        # The coordinator must not close first.
        patch.setattr(
            Connection, "close_if_silent", lambda end: end._is_dialer and close_if_silent(end)
        )
        await deployment.start_coordinator()
        _, listener = await deployment.start_node("site-01-r1")
        for is_connected in (True, False, True):
            await listener.expect_events((COORDINATOR, is_connected))


@pytest.mark.usefixtures("site_port_modes")
@run_in_loop
async def test_coordinator_disconnects_a_site_that_is_lost_behind_a_proxy(deployment, monkeypatch):
    monkeypatch.setattr(framing, "KEEPALIVE_INTERVAL_S", 0.2)
    is_forwarding, writers = True, []
    site_inputs = asyncio.Queue()

    async def copy_stream(reader, writer, record_input):
        while data := await reader.read(65536):
            record_input(data)
            if is_forwarding:
                writer.write(data)

    async def serve_tunnel(reader, writer):
        """Never close the coordinator's side, whose TCP keepalives this kernel answers."""
        await reader.readuntil(b"\r\n\r\n")
        upstream = await asyncio.open_connection(*parse_address(deployment.site_address))
        writers.extend((writer, upstream[1]))
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        await asyncio.gather(
            copy_stream(reader, upstream[1], site_inputs.put_nowait),
            copy_stream(upstream[0], writer, len),
            return_exceptions=True,
        )

    coordinator, listener = await deployment.start_coordinator()
    server = await asyncio.start_server(serve_tunnel, "127.0.0.1", 0)
    proxy = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    site, _ = await deployment.start_node(SITE.replica, proxy=proxy)
    await listener.expect_events((SITE, True))
    server.close()
    for _ in range(site_inputs.qsize() + 2 * framing.MAX_SILENT_CHECKS):
        await site_inputs.get()
    assert listener.events.empty()  # An idle site stays connected.
    is_forwarding = False
    site.close()
    await listener.expect_events((SITE, False))
    assert not coordinator.get_connected_peers()
    for writer in writers:
        writer.close()
