"""The client against scripted HTTP servers."""

import io
import itertools
import json
import multiprocessing
import socket
import subprocess
import sys
import threading
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
import zstandard

from stickystats import Cases, Client, Count, Edges, Histogram, Mean, Release
from stickystats.cli.common.output import print_estimate, print_json
from stickystats.client import connections, errors, failover
from stickystats.client.statistics import encode_request

DOCUMENT = {
    "format": 1,
    "id": "aa",
    "dataset": "patients",
    "snapshot": "bb",
    "roster": "cc",
    "sites": [{"name": "site-01", "snapshot": "s1", "as_of": None, "signature": "00"}],
    "statistics": [
        {
            "definition": {"kind": "histogram"},
            "axes": [{"column": "ward", "labels": ["=1+1", None]}],
            "sites": {"site-01": {"values": [7, -4]}},
            "pooled": [
                {"estimate": 7, "low": 1, "high": 13},
                {"estimate": -4, "low": -10, "high": 2},
            ],
        }
    ],
}
SAVED = (200, DOCUMENT, {})
READY = (200, {"status": "ready"}, {})


def build_problem(status, code, headers=None, **fields):
    return status, {"code": code, "detail": f"detail of {code}", **fields}, headers or {}


def build_pending(*sites, release_id="aa", status=202):
    return status, {"id": release_id, "status": "pending", "waiting_for": sites}, {}


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if self.path == "/readyz":
            return self.send_scripted_response(self.server.answer_probe)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.path, self.headers, body))
        self.server.client_ports.add(self.client_address[1])
        self.send_scripted_response(self.server.responses.pop(0))

    def send_scripted_response(self, response):
        status, fields, headers = response() if callable(response) else response
        encoded = fields if isinstance(fields, bytes) else json.dumps(fields).encode()
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(encoded)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(encoded)

    do_POST = do_GET

    def log_message(self, *arguments):
        pass


@pytest.fixture
def start_server():
    servers = []

    def start(*responses):
        server = ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler)
        server.responses, server.requests, server.client_ports = list(responses), [], set()
        server.answer_probe = READY
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return server

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture(autouse=True)
def sleep_durations(monkeypatch):
    durations = []
    monkeypatch.setattr(connections.time, "sleep", durations.append)
    monkeypatch.setattr(connections.random, "randrange", lambda count: 0)
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 60)
    return durations


def test_request_encoding():
    statistics = [
        Count(where="smoker", epsilon=0.1),
        Histogram([Edges("age", np.arange(0, 30, 10)), "sex", Cases(["smoker"])], rho="0.01"),
        Mean("bmi", upper=Decimal("40.5"), by="sex", rho=1),
        {"kind": "count", "rho": "1"},
    ]
    assert json.loads(encode_request("patients", statistics, None, None)) == {
        "dataset": "patients",
        "statistics": [
            {"kind": "count", "where": "smoker", "epsilon": 0.1},
            {
                "kind": "histogram",
                "by": [
                    {"column": "age", "edges": [0, 10, 20]},
                    {"column": "sex"},
                    {"cases": ["smoker"]},
                ],
                "rho": "0.01",
            },
            {"kind": "mean", "column": "bmi", "upper": "40.5", "by": [{"column": "sex"}], "rho": 1},
            {"kind": "count", "rho": "1"},
        ],
    }


def test_requests_share_one_connection_and_have_distinct_keys(start_server):
    server = start_server(SAVED, SAVED)
    with Client([server.url], "secret") as client:
        assert client.count("patients", rho=1) == client.count("patients", rho=1)
    assert len(server.client_ports) == 1
    assert len({headers["Idempotency-Key"] for _, headers, _ in server.requests}) == 2
    assert server.requests[0][1]["Authorization"] == "Bearer secret"


def test_failover_keeps_the_idempotency_key(start_server, sleep_durations):
    first, second = start_server(build_problem(503, "unavailable")), start_server(SAVED, SAVED)
    client = Client([first.url, second.url], "secret")
    client.count("patients", rho=1)
    assert first.requests[0][1]["Idempotency-Key"] == second.requests[0][1]["Idempotency-Key"]
    client.count("patients", rho=1)
    assert len(first.requests) == 1
    assert not sleep_durations


def test_failover_from_a_coordinator_that_never_responds(start_server, monkeypatch):
    monkeypatch.setattr(connections, "INITIAL_RESPONSE_TIMEOUT_S", 0.05)
    with socket.create_server(("127.0.0.1", 0)) as paused:
        urls = [f"http://127.0.0.1:{paused.getsockname()[1]}", start_server(SAVED).url]
        assert Client(urls, "secret").get_release("aa").id == "aa"


def delay_response(event, response):
    return lambda: event.wait(30) and response


def test_paused_coordinator_is_hedged_with_the_same_key(start_server, monkeypatch):
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 0.01)
    monkeypatch.setattr(connections, "INITIAL_RESPONSE_TIMEOUT_S", 60)
    has_arrived, is_resumed = threading.Event(), threading.Event()
    paused = start_server(lambda: has_arrived.set() or delay_response(is_resumed, SAVED)())
    rejecting = start_server(build_problem(503, "unavailable"))
    healthy = start_server(delay_response(has_arrived, SAVED), SAVED)
    paused.answer_probe = delay_response(is_resumed, READY)
    rejecting.answer_probe = build_problem(503, "unavailable")
    with Client([paused.url, rejecting.url, healthy.url], "secret") as client:
        assert client.count("patients", rho=1).id == "aa"
        assert paused.requests[0][1]["Idempotency-Key"] == healthy.requests[0][1]["Idempotency-Key"]
        monkeypatch.setattr(failover, "SLOW_PROBE_S", 60)
        client.count("patients", rho=1)
    assert (len(paused.requests), len(healthy.requests)) == (1, 2)
    is_resumed.set()


def test_probe_that_waited_for_an_election_is_repeated(start_server, monkeypatch):
    """Its duration would otherwise set the time that the silent coordinator still gets."""
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 0.01)
    monkeypatch.setattr(failover, "PROBE_INTERVAL_S", 0)  # Every probe takes longer.
    monkeypatch.setattr(connections, "INITIAL_RESPONSE_TIMEOUT_S", 60)
    is_resumed, probes = threading.Event(), []
    silent, healthy = start_server(delay_response(is_resumed, SAVED)), start_server(SAVED)
    silent.answer_probe = delay_response(is_resumed, READY)
    healthy.answer_probe = lambda: probes.append(True) or READY
    assert Client([silent.url, healthy.url], "secret").count("patients", rho=1).id == "aa"
    assert len(probes) == 2
    is_resumed.set()


def test_probe_replaces_an_expired_connection(start_server):
    (endpoint,) = Client([start_server().url], "secret")._pool._endpoints
    assert endpoint.probe_readiness(60)
    endpoint._idle_connections[0].sock.shutdown(socket.SHUT_RDWR)
    assert endpoint.probe_readiness(60)


def test_rate_limited_hedge_leaves_the_first_request_running(start_server, monkeypatch):
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 0.01)
    is_rejected = threading.Event()
    monkeypatch.setattr(connections, "_get_retry_after_s", lambda _: is_rejected.set() or 0)
    slow, limited = start_server(delay_response(is_rejected, SAVED)), start_server()
    limited.responses.append(build_problem(429, "rate_limited"))
    unused = start_server()
    slow.answer_probe = unused.answer_probe = delay_response(is_rejected, READY)
    client = Client([slow.url, limited.url, unused.url], "secret", retry_timeout_s=0)
    assert client.count("patients", rho=1).id == "aa"
    assert not unused.requests


def test_refused_hedge_yields_to_an_admitted_first_request(start_server, monkeypatch):
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 0.01)
    is_refused, finish = threading.Event(), failover.Failover.finish
    monkeypatch.setattr(
        failover.Failover, "finish", lambda *arguments: is_refused.set() or finish(*arguments)
    )
    slow = start_server(delay_response(is_refused, SAVED))
    slow.answer_probe = delay_response(is_refused, READY)
    refusing = start_server(build_problem(409, "data_drift"))
    assert Client([slow.url, refusing.url], "secret").count("patients", rho=1).id == "aa"
    assert refusing.requests


def test_slow_release_on_a_responsive_coordinator_is_not_hedged(start_server, monkeypatch):
    monkeypatch.setattr(failover, "PROBE_INTERVAL_S", 0.01)
    probe_numbers, is_probed_often = itertools.count(1), threading.Event()
    busy, unused = start_server(delay_response(is_probed_often, SAVED)), start_server()
    busy.answer_probe = lambda: (next(probe_numbers) == 4 and is_probed_often.set()) or READY
    assert Client([busy.url, unused.url], "secret").count("patients", rho=1).id == "aa"
    assert not unused.requests


def test_cause_on_which_the_coordinators_agree_is_the_whole_error(start_server):
    urls = [start_server(build_problem(503, "unavailable", sites=["site-02"])).url for _ in "ab"]
    with pytest.raises(errors.Unavailable, match=r"\Adetail of unavailable\Z") as caught:
        Client(urls, "secret", retry_timeout_s=0).count("patients", rho=1)
    assert caught.value.sites == ("site-02",)


def test_unpublished_sites_are_reported_before_the_retry_timeout(start_server, sleep_durations):
    problem = build_problem(503, "unavailable", {"Retry-After": 5}, sites=["site-02"])
    with pytest.raises(errors.Unavailable):
        Client([start_server(problem, SAVED).url], "secret").count("patients", rho=1)
    assert not sleep_durations


def test_token_request_is_not_hedged(start_server, monkeypatch):
    monkeypatch.setattr(failover, "SLOW_PROBE_S", 0)
    first, second = start_server(build_problem(404, "not_found")), start_server()
    with pytest.raises(errors.ApiError, match="detail of not_found"):
        Client([first.url, second.url], "secret").replace_token("alice")
    assert not second.requests


def test_retry_after_is_honoured(start_server, sleep_durations):
    limited = start_server(build_problem(429, "rate_limited", {"Retry-After": 7}), SAVED)
    other = start_server()
    Client([limited.url, other.url], "secret").count("patients", rho=1)
    assert len(sleep_durations) == 1 and 7 <= sleep_durations[0] < 8
    assert not other.requests


def test_retries_end_at_the_deadline(start_server):
    server = start_server(build_problem(503, "unavailable"))
    with pytest.raises(errors.Unavailable, match="detail of unavailable"):
        Client([server.url], "secret", retry_timeout_s=0).count("patients", rho=1)


def test_progress_names_missing_sites_and_follows_redirects(start_server):
    server = start_server(
        build_pending("site-01", "site-02"),
        build_pending("site-02"),
        build_pending("site-02"),
        build_pending(release_id="dd", status=308),
        SAVED,
    )
    progress = []
    Client([server.url], "secret", on_progress=progress.append).count("patients", rho=1)
    assert [pending.waiting_for for pending in progress] == [("site-01", "site-02"), ("site-02",)]
    assert server.requests[-1][0].startswith("/v1/releases/dd?")


def test_timeout_raises_release_pending(start_server):
    server = start_server(build_pending("site-02"))
    with pytest.raises(errors.ReleasePending, match="site-02") as caught:
        Client([server.url], "secret", timeout_s=0).count("patients", rho=1)
    assert caught.value.release_id == "aa"


@pytest.mark.parametrize(
    ("code", "expected_class"),
    [
        ("budget_exceeded", errors.BudgetExceeded),
        ("quota_exceeded", errors.QuotaExceeded),
        ("data_drift", errors.DataDrift),
        ("roster_changed", errors.RosterChanged),
        ("snapshot_retired", errors.SnapshotRetired),
        ("site_policy", errors.SitePolicy),
        ("idempotency_conflict", errors.IdempotencyConflict),
        ("future_refusal", errors.Refused),
    ],
)
def test_each_refusal_has_a_class(start_server, code, expected_class):
    server = start_server(build_problem(409, code, sites=["site-02"]))
    with pytest.raises(errors.Refused) as caught:
        Client([server.url], "secret").count("patients", rho=1)
    assert type(caught.value) is expected_class
    assert (caught.value.code, caught.value.sites) == (code, ("site-02",))


def test_pinning_leaves_the_original_client_unpinned(start_server):
    dataset = {"name": "patients", "schema": {}, "snapshot": "dd", "roster": "cc", "sites": []}
    server = start_server((200, dataset, {}), SAVED, SAVED)
    client = Client([server.url], "secret")
    client.pin_snapshot("patients", "bb").count("patients", rho=1)
    client.count("patients", rho=1)
    assert [json.loads(body).get("snapshot") for _, _, body in server.requests[1:]] == ["bb", None]


def test_pinning_an_unknown_dataset_is_an_error(start_server):
    server = start_server(build_problem(404, "not_found"))
    with pytest.raises(errors.NotFound):
        Client([server.url], "secret").pin_snapshot("patient", "bb")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('urls = ["http://coordinator.invalid"]\ntoken = "t"', "unencrypted"),
        ('urls = []\ntoken = "t"', "at least one"),
        ('urls = ["http://127.0.0.1:1"]', "token"),
        ('urls = ["https://127.0.0.1:1"]\ntoken = "t"\nca_file = "absent.pem"', "absent.pem"),
        ("urls = [", "cannot read"),
    ],
)
def test_invalid_configuration(tmp_path, text, expected_message):
    path = tmp_path / "client.toml"
    path.write_text(text)
    with pytest.raises(errors.ConfigurationError, match=expected_message):
        Client.from_config(path)


def test_configuration_may_have_a_byte_order_mark(start_server, tmp_path):
    server, path = start_server(SAVED), tmp_path / "client.toml"
    path.write_text(f'urls = ["{server.url}"]\r\ntoken = "secret"\r\n', "utf-8-sig")
    with Client.from_config(path) as client:
        client.get_release("aa")
    assert server.requests[0][1]["Authorization"] == "Bearer secret"


def test_newer_document_format_is_refused():
    with pytest.raises(errors.UnsupportedFormat, match="format 3"):
        Release(b'{"format": 3}')


def test_csv_keeps_labels_as_text_and_numbers_as_numbers():
    file = io.StringIO()
    Release(json.dumps(DOCUMENT).encode()).to_table(include_sites=True).write_csv(file)
    assert file.getvalue().splitlines() == [
        "statistic,kind,ward,estimate,low,high,site-01",
        "0,histogram,'=1+1,7,1,13,7",
        "0,histogram,null,-4,-10,2,-4",
    ]


def test_search_continues_past_an_empty_page(start_server):
    entry = {"number": 3, "id": "aa", "dataset": "patients", "snapshot": "bb", "statistics": []}
    server = start_server(
        (200, {"releases": [], "next": 9}, {}), (200, {"releases": [entry], "next": 3}, {})
    )
    with Client([server.url], "token") as client:
        assert [entry.number for entry in client.search("a & b", limit=1)] == [3]
    assert server.requests[1][0] == "/v1/releases?search=a+%26+b&limit=1&before=9"


def test_client_imports_no_heavy_library():
    program = "import sys; from stickystats import Client; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"numpy", "aiohttp", "cryptography", "rich", "asyncio"} & set(modules)


def test_compressed_response_is_decoded_and_a_damaged_one_is_retried(start_server):
    document = json.dumps(DOCUMENT).encode()
    frame = zstandard.compress(document)
    bodies = [frame[:-1], frame + frame, b"not a frame", frame]
    server = start_server(*((200, body, {"Content-Encoding": "zstd"}) for body in bodies))
    pool = connections.ConnectionPool([server.url], "token")
    assert pool.send_request("GET", "/", deadline_s=float("inf")).body == document
    assert [headers["Accept-Encoding"] for _, headers, _ in server.requests] == ["zstd"] * 4
    pool.close_connections()


@pytest.mark.parametrize("status", [429, 503])
def test_failed_poll_keeps_the_release_id(start_server, status):
    code = "unavailable" if status == 503 else "rate_limited"
    responses = [build_pending("site-01"), build_problem(status, code, {"Retry-After": "9999"})]
    server = start_server(*responses, *responses)
    with pytest.raises(errors.ReleasePending) as timeout:
        Client([server.url], "secret", timeout_s=600, retry_timeout_s=900).count("patients", rho=1)
    with pytest.raises(errors.ApiError, match="release aa was pending") as failure:
        Client([server.url], "secret").count("patients", rho=1)
    assert timeout.value.release_id == failure.value.release_id == "aa"


def test_expired_connection_is_not_a_failed_attempt(start_server, monkeypatch):
    # The server closes each connection after one response, without announcing that.
    monkeypatch.setattr(ScriptedHandler, "handle", ScriptedHandler.handle_one_request)
    with Client([start_server(SAVED, SAVED).url], "secret", timeout_s=0) as client:
        assert client.count("patients", rho=1) == client.count("patients", rho=1)


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
def test_forked_child_does_not_inherit_a_held_lock_or_a_connection(start_server):
    server = start_server(SAVED, SAVED, SAVED)
    client = Client([server.url], "secret")
    client.get_release("aa")
    child = multiprocessing.get_context("fork").Process(target=client.get_release, args=["aa"])
    with client._pool._endpoints[0]._lock:
        child.start()
    child.join(20)
    child.kill()
    assert child.exitcode == 0
    client.get_release("aa")
    assert len(server.client_ports) == 2


def test_estimate_keeps_its_warnings(start_server, capsys):
    warning = {"code": "matches_nobody", "detail": "the filter can match nobody"}
    statistic = {"definition": {}, "description": "count", "cost": "1", "is_charged": False}
    statistic |= {"margin": 1, "site_margin": 1, "cell_count": 1, "warnings": [warning]}
    body = {"id": "aa", "snapshot": "bb", "saved": False, "unit": "rho", "cost": "1"}
    body |= {"statistics": [statistic], "refusals": [], "earlier": None, "more_precise": None}
    client = Client([start_server((200, body, {})).url], "secret")
    estimate = client.estimate("patients", [Count(rho=1)])
    print_json(estimate)
    assert json.loads(capsys.readouterr().out) == body
    print_estimate(estimate)
    assert warning["detail"] in capsys.readouterr().out
