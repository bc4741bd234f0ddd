"""`TlsTransport` as a server, against an in-memory client whose bytes the test delivers."""

import asyncio
import contextlib
import os
import socket
import ssl
from unittest.mock import Mock

import pytest

from stickystats.cluster.provisioning.groups import create_site_directory
from stickystats.runtime.config import load_node_config
from stickystats.runtime.net import tls, unauthenticated
from stickystats.runtime.net.certificates import create_authority
from stickystats.runtime.net.connection import create_tls_context


class Session:
    def __init__(self, config):
        paths = (config.certificate_file, config.key_file, config.authority_file)
        self.protocol = Mock(asyncio.Protocol)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tcp = Mock(asyncio.Transport, write=self.incoming.write, is_closing=lambda: False)
        context = create_tls_context(*paths, is_server=False)
        self.client = context.wrap_bio(self.incoming, self.outgoing)
        self.server = tls.TlsTransport(self.protocol, create_tls_context(*paths, is_server=True))
        self.server.connection_made(self.tcp)

    def start_handshake(self):
        """Leave the client's last flight in `outgoing`."""
        with contextlib.suppress(ssl.SSLWantReadError):
            self.client.do_handshake()
        self.server.data_received(self.outgoing.read())
        self.client.do_handshake()

    def get_received_bytes(self):
        return b"".join(call.args[0] for call in self.protocol.data_received.call_args_list)


@pytest.fixture
def run_session(tmp_path):
    authority = create_authority("coordinator").certificate
    create_site_directory(tmp_path / "site", "site", {"a": "127.0.0.1:1"}, {}, authority)

    async def run_scenario(scenario):
        await scenario(Session(load_node_config(tmp_path / "site" / "a" / "node.toml")))

    return lambda scenario: asyncio.run(run_scenario(scenario))


@pytest.mark.parametrize("chunk_bytes", [1, 7, 16_406, 10**6])
def test_records_survive_any_split_of_the_stream(run_session, chunk_bytes):
    payloads = [b"a", os.urandom(tls.MAX_RECORD_BYTES), b"bc", os.urandom(70_000), b"d"]

    async def deliver_records(session):
        session.start_handshake()
        for payload in payloads:
            session.client.write(payload)
        while chunk := session.outgoing.read(chunk_bytes):
            session.server.data_received(chunk)
        assert session.get_received_bytes() == b"".join(payloads)

    run_session(deliver_records)


def test_write_larger_than_one_part_arrives_whole(run_session):
    async def write_payload(session):
        session.start_handshake()
        session.server.data_received(session.outgoing.read())
        payload, received = os.urandom(3 * tls.MAX_PART_BYTES + 1), b""
        session.server.write(payload)
        while session.incoming.pending:
            received += session.client.read(tls.MAX_RECORD_BYTES)
        assert received == payload

    run_session(write_payload)


@pytest.mark.parametrize("is_corrupt", [True, False], ids=["corrupt record", "close_notify"])
def test_session_ends_after_the_last_intact_record(run_session, is_corrupt):
    async def end_session(session):
        session.start_handshake()
        session.client.write(b"intact")
        if is_corrupt:
            session.client.write(b"corrupt")
        else:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.client.unwrap()
        data = bytearray(session.outgoing.read())
        data[-1] ^= is_corrupt
        session.server.data_received(bytes(data) + b"trailing bytes")
        assert session.get_received_bytes() == b"intact"
        session.tcp.abort.assert_called_once()
        session.server.connection_lost(None)
        (error,) = session.protocol.connection_lost.call_args.args
        assert isinstance(error, ssl.SSLError if is_corrupt else ConnectionResetError)

    run_session(end_session)


def test_incomplete_handshake_times_out_before_reaching_the_protocol(run_session, monkeypatch):
    monkeypatch.setattr(tls, "HANDSHAKE_TIMEOUT_S", 0)

    async def wait_for_abort(session):
        aborted = asyncio.Event()
        session.tcp.abort = aborted.set
        session.start_handshake()
        await asyncio.wait_for(aborted.wait(), 60)
        session.server.connection_lost(None)
        assert session.protocol.mock_calls == []

    run_session(wait_for_abort)


def test_connection_ends_at_the_usage_limit_of_its_key(run_session, monkeypatch):
    monkeypatch.setattr(tls, "MAX_ENCRYPTED_BYTES", 1000)

    async def write_past_limit(session):
        session.start_handshake()
        session.server.data_received(session.outgoing.read())
        session.server.write(bytes(900))
        session.tcp.abort.assert_not_called()
        session.server.write(bytes(100))
        session.tcp.abort.assert_called_once()

    run_session(write_past_limit)


def test_incomplete_handshakes_of_the_busiest_address_are_evicted(monkeypatch):
    monkeypatch.setattr(unauthenticated, "MAX_CONNECTIONS", 4)
    monkeypatch.setattr(tls, "HANDSHAKE_TIMEOUT_S", 3600)

    async def open_idle_connections():
        listener = socket.create_server(("127.0.0.1", 0))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server = await tls.create_tls_server(asyncio.Protocol, listener, context)
        await server.start_serving()
        streams = [
            await asyncio.open_connection(*listener.getsockname(), local_addr=(host, 0))
            for host in ["127.0.0.2", *["127.0.0.1"] * 9]
        ]
        for reader, _ in streams[1:7]:
            await asyncio.wait_for(reader.read(), 60)
        assert [reader.at_eof() for reader, _ in streams] == [False, *[True] * 6, *[False] * 3]
        for _, writer in streams:
            writer.close()
            await writer.wait_closed()
        server.close()
        await server.wait_closed()

    asyncio.run(open_idle_connections())
