"""The load driver against a loopback server whose reply depends on the request body."""

import json
import math
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from benchmarks.driver import PUBLISHED, UNFINISHED, Call, DriverOptions, run_calls
from benchmarks.report import summarize_outcomes


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_json(200, {"path": self.path.partition("?")[0]})

    def do_POST(self):
        match self.rfile.read(int(self.headers["Content-Length"])):
            case b"publish":
                self.send_json(200, {})
            case b"defer":
                self.send_json(202, {"id": "abc"})
            case b"reject":
                self.send_json(429, {"code": "rate_limited"}, "application/problem+json")
            case b"block":
                self.server.is_released.wait()
                self.send_json(200, {})
            case b"unblock":
                self.server.is_released.set()
                self.send_json(200, {})

    def send_json(self, status, body, content_type="application/json"):
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


class ScriptedServer(ThreadingHTTPServer):
    request_queue_size = 64


@pytest.fixture
def server_url():
    with ScriptedServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.is_released = threading.Event()
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.is_released.set()
        server.shutdown()


def create_calls(*bodies):
    return [Call(index / 100, 0, "token", body) for index, body in enumerate(bodies)]


def test_errors_and_unfinished_calls_count_as_infinite_latency(server_url):
    calls = create_calls(b"publish", b"defer", b"reject", b"block")
    outcomes = run_calls(calls, DriverOptions([server_url], None, timeout_s=3, worker_count=2))
    statuses = [outcome.status for outcome in outcomes]
    assert statuses == [PUBLISHED, PUBLISHED, "rate_limited", UNFINISHED]
    assert json.loads(outcomes[1].document) == {"path": "/v1/releases/abc"}
    summary = summarize_outcomes(outcomes)
    assert (summary["requests"], summary["errors"], summary["unfinished"]) == (4, 1, 1)
    assert math.isfinite(summary["p50_ms"])
    assert summary["p99_ms"] == math.inf


def test_a_call_is_sent_while_an_earlier_one_is_open(server_url):
    options = DriverOptions([server_url], None, timeout_s=60)
    outcomes = run_calls(create_calls(b"block", b"unblock"), options)
    assert [outcome.status for outcome in outcomes] == [PUBLISHED, PUBLISHED]


def test_a_refused_connection_fails_over_to_the_next_url(server_url):
    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{unlistening_socket.getsockname()[1]}", server_url]
        (outcome,) = run_calls(create_calls(b"publish"), DriverOptions(urls, None, timeout_s=60))
    assert (outcome.status, outcome.reconnect_count) == (PUBLISHED, 1)


def test_health_checks_move_calls_off_a_silent_coordinator(server_url):
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        urls = [f"http://127.0.0.1:{silent_server.getsockname()[1]}", server_url]
        calls = [Call(due_s, 0, "token", b"publish") for due_s in (0, 1)]
        outcomes = run_calls(calls, DriverOptions(urls, None, timeout_s=20, checks_health=True))
    assert [outcome.status for outcome in outcomes] == [PUBLISHED, PUBLISHED]
