"""Malformed and hostile input to the ports of running replicas.

After each test no replica has restarted, logged an exception or passed the memory cap, and a new
release succeeds. Work is capped in CPU time, which does not depend on the machine's load.
"""

import gzip
import itertools
import json
import os
import random
import signal
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
import pytest

from benchmarks.usage import list_process_tree, read_cpu_seconds, read_memory_mb
from stickystats.runtime.config import load_group_config, parse_address
from stickystats.runtime.net.connection import Hello, create_tls_context
from stickystats.runtime.pool import get_core_count
from stickystats.versions import MAX_PROTOCOL_VERSION, MIN_PROTOCOL_VERSION
from tests.support.api import build_count, check_problem, create_analyst
from tests.support.network import start_network, wait_until

COORDINATOR, SITE = "coordinator-r1", "site-01-r1"
MEMORY_CAP_BYTES = 400 << 20
REFUSAL_CPU_CAP_S = 1.0
SOCKET_TIMEOUT_S = 30
MIB = 1 << 20
REQUEST = {
    "dataset": "patients",
    "purpose": "test",
    "statistics": [
        {"kind": "count", "where": "age >= 65 AND has_code(diagnoses, 'E11*')", "rho": "0.001"},
        {"kind": "histogram", "by": [{"column": "age", "edges": [0, 18, 121]}], "epsilon": 0.1},
        {"kind": "histogram", "by": [{"cases": ["smoker", "bmi > 30.5"]}], "margin": "200"},
        {"kind": "variance", "column": "hba1c", "lower": 4, "upper": 14, "rho": "0.001"},
    ],
}
ODD_VALUES = [
    *(None, True, 0, -1, 2**63, 10**400, 1e308, 1e-320, [], {}, [[]], [None], {"": {}}),
    *("", " ", "\0", "\ud800", "'", "1e999999999", "NaN", "-0", "٣", "x" * 70_000, "0" * 64),
]
_costs = (f"0.000{number}" for number in itertools.count(1001))


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with start_network(
        directory, 1, "rho=1000000", replica_count=1, coordinator_count=1
    ) as network:
        network.publish_all()
        yield network


@pytest.fixture
def network(shared_network):
    pids = {name: shared_network.get_pid(name) for name in shared_network.nodes}
    yield shared_network
    assert shared_network.request_release([build_count(1, next(_costs))]).status == 200
    assert {name: shared_network.get_pid(name) for name in pids} == pids
    assert not shared_network.get_logged_exceptions()
    for pid in (pids[SITE], *list_coordinator_pids(shared_network)):
        peak_kib = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
        assert int(peak_kib) << 10 < MEMORY_CAP_BYTES


def list_coordinator_pids(network):
    return list_process_tree(network.get_pid(COORDINATOR))


def get_coordinator_cpu_s(network):
    nodes = [{"group": "coordinator", "state": "leader", "pid": network.get_pid(COORDINATOR)}]
    return read_cpu_seconds(nodes)["coordinator"]


def connect_to(address):
    return socket.create_connection(parse_address(address), SOCKET_TIMEOUT_S)


def connect_to_api(network):
    return connect_to(network.nodes[COORDINATOR].config.api_address)


def send_raw_request(network, request, is_truncated=False):
    """Return the response's status, or None if the connection closed without one."""
    with connect_to_api(network) as stream, suppress(ConnectionError):
        stream.sendall(request)
        if is_truncated:
            stream.shutdown(socket.SHUT_WR)
        status_line = stream.makefile("rb").readline()
        return int(status_line.split()[1]) if status_line else None


def encode_post(token, body, *headers, path="/v1/releases?wait=0"):
    lines = [f"POST {path} HTTP/1.1", "Host: x", f"Authorization: Bearer {token}"]
    lines += headers or [f"Content-Length: {len(body)}"]
    return "\r\n".join([*lines, "", ""]).encode() + body


def encode_counts(wheres):
    statistics = [{"kind": "count", "where": where, "rho": "0.001"} for where in wheres]
    return json.dumps({"dataset": "patients", "statistics": statistics}).encode()


def mutate_bytes(source, original):
    mutated = bytearray(original)
    for _ in range(source.randint(1, 4)):
        start = source.randrange(len(mutated) + 1)
        replacement = source.choice([b"", source.randbytes(1), original[start : start + 9] * 3])
        mutated[start : start + source.randint(0, 4)] = replacement
    return bytes(mutated)


def mutate_value(source, value):
    if not isinstance(value, list | dict) or source.random() < 0.1:
        return source.choice(ODD_VALUES)
    mutated = value.copy()
    key = source.choice(list(value) if isinstance(value, dict) else range(len(value)))
    mutated[key] = mutate_value(source, value[key])
    return mutated


def build_nested_where(source, size_bytes):
    """Return an expression whose canonicalization takes about 16 steps per byte."""

    def build_comparison():
        column, maximum = source.choice([("age", 120), ("zip3", 999), ("bmi", 80), ("hba1c", 20)])
        return f"{column}{source.choice('<>=')}{source.randrange(maximum)}"

    terms = []
    for _ in range(size_bytes // 600):
        term = build_comparison()
        for depth in range(40):
            term = f"({term} {('OR', 'AND')[depth % 2]} {build_comparison()})"
        terms.append(term)
    return " OR ".join(terms)


@pytest.mark.parametrize(
    ("method", "path", "valid_body"),
    [
        ("POST", "/v1/releases?wait=5", REQUEST),
        ("POST", "/v1/estimates", REQUEST),
        ("POST", "/v1/analysts", {"name": "a", "quota": {"patients": "1"}}),
        ("PUT", "/v1/analysts/quota-holder/quota", {"patients": "1"}),
    ],
)
def test_mutated_bodies_get_no_server_error(network, method, path, valid_body):
    source, statuses = random.Random(1), set()
    if method == "PUT":
        analyst = {"name": "quota-holder", "quota": {"patients": "1"}}
        assert network.call_api("POST", "/v1/analysts", analyst).status == 200
    assert network.call_api(method, path, valid_body).status == 200
    for _ in range(400):
        for body in (
            json.dumps(mutate_value(source, valid_body)).encode(),
            mutate_bytes(source, json.dumps(valid_body).encode()),
        ):
            response = network.call_api(method, path, body)
            assert response.status < 500, (body[:500], response.body)
            assert len(response.body) < 5000 or response.status == 200, body[:500]
            statuses.add(response.status)
    assert 400 in statuses


def test_mutated_http_requests_get_no_server_error(network):
    source, statuses = random.Random(2), set()
    body = encode_counts(["smoker"])
    chunked_body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
    paths = ["/v1/releases?search=age&limit=5&before=9", "/v1/datasets/patients?delta=1e-6"]
    paths += [
        f"/v1/releases/{'0' * 64}?wait=0",
        f"/v1/rosters/{'0' * 64}",
        "/v1/analysts/a%20b",
        "/",
    ]
    requests = [encode_post(network.token, b"", path=x).replace(b"POST", b"GET") for x in paths]
    requests.append(encode_post(network.token, chunked_body, "Transfer-Encoding: chunked"))
    length_header = f"Content-Length: {len(body)}"
    requests.append(encode_post(network.token, body, length_header, "Idempotency-Key: key"))
    for request in requests:
        for _ in range(200):
            mutated = mutate_bytes(source, request)
            with connect_to_api(network) as stream, suppress(ConnectionError, TimeoutError):
                stream.sendall(mutated)
                stream.settimeout(0.05)  # The server may be waiting for the rest of the request.
                statuses.add(stream.recv(12)[9:])
        for size_bytes in range(0, len(request), 7):
            send_raw_request(network, request[:size_bytes], is_truncated=True)
    assert {b"200", b"400", b"401"} <= statuses and b"500" not in statuses


HOSTILE_BODIES = {
    "nested_arrays": b"[" * MIB,
    "nested_field": b'{"dataset":"patients","statistics":' + b"[" * 500_000 + b"]" * 500_000 + b"}",
    "nested_objects": b'{"a":' * 200_000,
    "long_integer": b'{"dataset":"patients","statistics":[{"rho":' + b"9" * 1_000_000 + b"}]}",
    "many_numbers": b'{"dataset":1,"statistics":[' + b"1.5," * 250_000 + b"1]}",
    "many_statistics": encode_counts(["smoker"] * 15_000),
    "long_where": encode_counts(["smoker OR " * 100_000 + "smoker"]),
    "nested_where": encode_counts(["(" * 30_000 + "smoker" + ")" * 30_000]),
    "many_codes": encode_counts(
        [f"has_code(diagnoses, {repr(list(map(str, range(5000))))[1:-1]})"]
    ),
    "long_exponent": encode_counts(["age > 1e" + "9" * 60_000 + " AND"]),
    "long_column": encode_counts(["x" * 60_000]),
    "invalid_utf8": b'{"dataset":"' + b"\xff" * 1_000_000 + b'"}',
    "one_byte_over": b" " * (MIB + 1),
}


@pytest.mark.parametrize("name", HOSTILE_BODIES)
def test_hostile_body_is_refused_within_the_cpu_cap(network, name):
    start_cpu_s = get_coordinator_cpu_s(network)
    assert send_raw_request(network, encode_post(network.token, HOSTILE_BODIES[name])) in (400, 413)
    assert get_coordinator_cpu_s(network) - start_cpu_s < REFUSAL_CPU_CAP_S


def test_oversized_and_compressed_bodies_are_refused_unread(network):
    token = network.token
    assert send_raw_request(network, encode_post(token, b"", f"Content-Length: {2**40}")) == 413
    compressed = gzip.compress(bytes(512 * MIB), compresslevel=6)
    for encoding in ("gzip", "deflate", "br", "zstd"):
        headers = (f"Content-Length: {len(compressed)}", f"Content-Encoding: {encoding}")
        assert send_raw_request(network, encode_post(token, compressed, *headers)) == 400
    chunks = (b"10000\r\n" + bytes(0x10000) + b"\r\n") * 20
    assert (
        send_raw_request(network, encode_post(token, chunks, "Transfer-Encoding: chunked")) == 413
    )
    for headers in (["X: " + "x" * MIB], [f"X-{index}: x" for index in range(10_000)]):
        assert send_raw_request(network, encode_post(token, b"", *headers)) in (400, None)


def test_idle_connections_keep_no_request_body(network):
    body = encode_counts(["smoker"]).ljust(MIB)
    with ExitStack() as cleanup:
        sizes_mb = []
        for _ in range(128):
            stream = cleanup.enter_context(connect_to_api(network))
            stream.sendall(encode_post(network.token, body, path="/v1/releases"))
            assert stream.recv(12)[9:] == b"200"
            sizes_mb.append({pid: read_memory_mb(pid) for pid in list_coordinator_pids(network)})
    first, last = sizes_mb[8], sizes_mb[-1]
    assert sum(last[pid] - first[pid] for pid in first.keys() & last.keys()) < 40


def test_work_out_of_proportion_to_the_size_is_refused_early(network):
    source = random.Random(3)
    body = encode_counts(build_nested_where(source, 60_000) for _ in range(16))
    problem = check_problem(network.call_api("POST", "/v1/releases", body), 413, "too_large")
    assert problem["detail"].startswith(("statistics[0]", "statistics[1]")), problem


def test_slow_clients_delay_nobody(network):
    post = encode_post(network.token, encode_counts(["smoker"]))
    config = network.nodes[COORDINATOR].config
    with ExitStack() as cleanup:
        for size_bytes in (0, 20, len(post) - 5) * 60:
            cleanup.enter_context(connect_to_api(network)).sendall(post[:size_bytes])
        for address in (config.site_address, config.peers[COORDINATOR]) * 60:
            cleanup.enter_context(connect_to(address)).sendall(b"\x16\x03\x01")
        assert network.request_release([build_count(2, next(_costs))]).status == 200


def list_child_pids(pid):
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def list_worker_pids(network):
    """Unlike a front end, a worker has no TCP socket."""
    (fork_server_pid,) = list_child_pids(network.get_pid(COORDINATOR))
    pids = []
    for pid in list_child_pids(fork_server_pid):
        with suppress(OSError):  # It has exited, or is a front end that has closed a connection.
            paths = [it for it in Path(f"/proc/{pid}/fd").iterdir() if it.is_socket()]
            protocols = {os.getxattr(path, "system.sockprotoname")[:3] for path in paths}
            pids += [pid] if protocols and b"TCP" not in protocols else []
    return pids


@pytest.mark.skipif(get_core_count() < 4, reason="the paused job would hold the only heavy slot")
def test_one_analyst_cannot_occupy_every_worker(network):
    """Another caller is answered while every costly body waits for the analyst's paused worker."""
    source, token = random.Random(4), create_analyst(network)
    bodies = [encode_counts([build_nested_where(source, 50_000)] * 2 + ["?"]) for _ in range(16)]
    code_list = f"has_code(diagnoses, {', '.join(repr(f'A00.{n:04}') for n in range(2000))})"
    for pid in list_worker_pids(network):
        with suppress(ProcessLookupError):  # The pool has stopped an idle worker.
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not list_worker_pids(network))
    assert network.call_api("POST", "/v1/releases", bodies[0], token=token).status in (400, 413)
    (worker_pid,) = list_worker_pids(network)

    def peek_responses():
        responses = []
        for stream in streams:
            stream.setblocking(False)
            with suppress(BlockingIOError):
                responses.append(stream.recv(4096, socket.MSG_PEEK))
        return responses

    with ExitStack() as cleanup:
        os.kill(worker_pid, signal.SIGSTOP)
        cleanup.callback(os.kill, worker_pid, signal.SIGCONT)
        # Three copies overflow the analyst's queue, which shows that the first job has started.
        streams = [cleanup.enter_context(connect_to_api(network)) for _ in 3 * bodies]
        for stream, body in zip(streams, 3 * bodies, strict=True):
            stream.sendall(encode_post(token, body))
        wait_until(lambda: any(b"waiting for a worker" in it for it in peek_responses()))
        # The estimate is heavy too, so it would queue behind bodies that hold every heavy slot.
        estimate = network.call_api(
            "POST", "/v1/estimates", encode_counts([code_list]), timeout_s=SOCKET_TIMEOUT_S
        )
        assert estimate.status == 200
        assert {response[9:12] for response in peek_responses()} == {b"429"}


def list_tls_ports(network):
    coordinator, site = (network.nodes[name].config for name in (COORDINATOR, SITE))
    return [coordinator.site_address, coordinator.peers[COORDINATOR], site.peers[SITE]]


def read_until_closed(stream):
    received = b""
    with suppress(ConnectionError, ssl.SSLError):
        while chunk := stream.recv(1 << 16):
            received += chunk
    return received


def test_tls_ports_drop_garbage_and_peers_without_a_certificate(network):
    source = random.Random(5)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    output = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    client_hello = output.read()
    for address in list_tls_ports(network):
        garbage = [b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\xff\xff" + bytes(MIB)]
        garbage += [source.randbytes(source.randint(1, 4000)) for _ in range(30)]
        for payload in garbage + [mutate_bytes(source, client_hello) for _ in range(100)]:
            with connect_to(address) as stream, suppress(OSError):
                stream.sendall(payload)
                stream.shutdown(socket.SHUT_WR)
                read_until_closed(stream)
        with context.wrap_socket(connect_to(address)) as stream:
            with suppress(ConnectionError, ssl.SSLError):
                stream.sendall(encode_hello("peer"))
            assert read_until_closed(stream) == b""


def encode_frame(payload):
    return struct.pack("<I", len(payload)) + payload


def encode_hello(channel):
    hello = Hello(MAX_PROTOCOL_VERSION, channel, min_version=MIN_PROTOCOL_VERSION)
    return encode_frame(msgspec.msgpack.encode(hello))


def generate_value(source, depth=3):
    """Return a random MessagePack value. Wire messages are arrays with a small integer tag."""
    if depth and source.random() < 0.7:
        items = [generate_value(source, depth - 1) for _ in range(source.randint(0, 6))]
        return [source.randint(0, 30), *items]
    return source.choice([None, True, -1, 0, 2**64 - 1, 0.5, "", "status", b"", b"x" * 32, {}])


@pytest.mark.parametrize("channel", ["peer", "rpc"])
def test_authenticated_peers_cannot_crash_a_replica_with_garbage_frames(network, channel):
    source = random.Random(6)
    site = network.nodes[SITE].config
    if channel == "peer":
        targets = [(site.coordinators[COORDINATOR], site)]
    else:
        groups = [load_group_config(network.directory / x) for x in ("coordinator", "site-01")]
        targets = [(address, group) for group in groups for address in group.peers.values()]
    frames = [msgspec.msgpack.encode(generate_value(source)) for _ in range(150)]
    frames += [source.randbytes(source.randint(0, 200)) for _ in range(30)]
    frames += [b"\x91" * MIB, b"\x81\xa1x" * 100_000, b"\xdd\xff\xff\xff\xff", b"\xa1\xff"]
    frames.append(b"\x81\xa1x" + b"\x91" * 4000)
    for address, identity in targets:
        context = create_tls_context(
            identity.certificate_file, identity.key_file, None, is_server=False
        )
        context.verify_mode = ssl.CERT_NONE

        def send_frames(payload, address=address, context=context):
            with context.wrap_socket(connect_to(address)) as stream:
                with suppress(ConnectionError, ssl.SSLError):
                    # The oversized length makes the replica close after it has read the payload.
                    stream.sendall(payload + b"\xff\xff\xff\xff")
                return read_until_closed(stream)

        payloads = [encode_hello(channel) + encode_frame(frame) for frame in frames]
        payloads += [encode_frame(frame) for frame in frames[-10:]]
        with ThreadPoolExecutor(2) as executor:
            responses = list(executor.map(send_frames, payloads))
        assert any(response.startswith(encode_hello(channel)) for response in responses)
