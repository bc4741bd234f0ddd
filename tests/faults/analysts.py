"""Open-loop analysts. Every call goes to a random coordinator, once, and is recorded."""

import asyncio
import json
import random
import ssl
import time
import tomllib
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
import zstandard

from benchmarks.traffic import DATASET, HEAVY_SHAPES, Traffic
from stickystats.client.client import Client
from stickystats.client.errors import RateLimited, Refused, ReleasePending, Unavailable
from tests.faults import statistics as generated
from tests.faults.record import (
    MAX_CLOCK_ERROR_S,
    Action,
    Call,
    Estimate,
    Json,
    RecordWriter,
    Request,
    Token,
)

RESPONSE_TIMEOUT_S = 12.0  # Beyond the `wait` of the call.
RETRY_DELAY_S = 0.25
CLIENT_TIMEOUT_S = 20.0
MAX_CALLS_PER_SESSION = 8
ADMINISTRATOR = "admin"
REVOKED_ANALYST = "revoked"  # Only its calls may get 401.
REVOCATION_KINDS = ("replace", "delete", "expire")
TOKEN_LIFETIME_S = 1.5
DEFAULT_QUOTA_ANALYST = "analyst-1"  # A limited analyst that is created without a quota.
# A limited analyst's quota covers about this share of its first-time requests.
QUOTA_COVERAGE = 0.4
UNLIMITED_ANALYST_COUNT = 6
LIMITED_ANALYST_COUNT = 2
BEHAVIOUR_WEIGHTS = {
    "request_new": 30,
    "abandon_new": 10,
    "disconnect_new": 4,
    "race_new": 6,
    "share_draws": 12,
    "repeat_request": 12,
    "pin_snapshot": 8,
    "reuse_key": 6,
    "misuse_key": 2,
    "read_release": 10,
    "request_heavy": 2,
    "request_large_histogram": 1,
    "use_python_client": 4,
    "use_revoked_token": 3,
    "request_exact_values": 6,
    "request_pooled": 8,
    "request_large_body": 1,
    "estimate_saved_release": 5,
    "request_burst": 0.1,
}
BURST_REQUEST_COUNT = 120  # Above 64 active attempts, calls, replies and assemblies are batched.


class _DocumentHead(msgspec.Struct):
    id: str
    roster: str
    snapshot: str


def _create_body(statistics: list[Json], snapshot: str | None, output: str) -> Json:
    body = {"dataset": DATASET, "snapshot": snapshot, "statistics": statistics}
    return body if output == "sites" else body | {"output": output}


class Api:
    def __init__(self, client_config_path: Path):
        config = tomllib.loads(client_config_path.read_text())
        self.urls: list[str] = config["urls"]
        self.tokens = {ADMINISTRATOR: config["token"]}
        ca_file = client_config_path.parent / config["ca_file"] if "ca_file" in config else None
        context = ssl.create_default_context(cafile=ca_file)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=context), auto_decompress=False
        )
        self._ca_file = ca_file

    def create_client(self, analyst: str) -> Client:
        return Client(
            self.urls,
            self.tokens[analyst],
            ca_file=self._ca_file,
            timeout_s=CLIENT_TIMEOUT_S,
            on_progress=None,
        )

    async def send_request(
        self,
        method,
        url,
        analyst=ADMINISTRATOR,
        timeout_s=RESPONSE_TIMEOUT_S,
        headers=(),
        **options,
    ) -> tuple[int, bytes]:
        """Return (status, body), or (0, b"") if no complete response arrives."""
        headers = {
            "Authorization": f"Bearer {self.tokens[analyst]}",
            "Accept-Encoding": random.choice(("identity", "zstd")),
            **dict(headers),
        }
        with suppress(aiohttp.ClientError, OSError):
            async with (
                asyncio.timeout(timeout_s),
                self.session.request(
                    method, url, headers=headers, allow_redirects=False, **options
                ) as response,
            ):
                body = await response.read()
                is_compressed = response.headers.get("Content-Encoding") == "zstd"
                return response.status, zstandard.decompress(body) if is_compressed else body
        return 0, b""

    async def fetch_json(self, path: str, method="GET", timeout_s=120.0, **options) -> Json:
        """Call as the administrator, and retry while the coordinator is unavailable."""
        async with asyncio.timeout(timeout_s):
            while True:
                url = random.choice(self.urls) + path
                status, body = await self.send_request(method, url, **options)
                if status not in (0, 503):
                    assert status == 200, f"{method} {path}: status {status}, {body!r}"
                    return json.loads(body)
                await asyncio.sleep(RETRY_DELAY_S)


class Analysts:
    def __init__(self, api: Api, writer: RecordWriter, seed: int):
        self._api = api
        self._writer = writer
        self._traffic = Traffic(seed, 1)
        self._random = random.Random(seed)
        self._names: list[str] = []
        self._requests: list[Request] = []
        self._keyed_calls: list[Call] = []
        self._saved_posts: list[tuple[Call, str]] = []  # With the document's network snapshot.
        self._revocation_lock = asyncio.Lock()
        self._network_snapshots: dict[str, None] = {}
        self.release_ids: dict[str, None] = {}
        self.roster_ids: set[str] = set()

    async def create_accounts(self, expected_session_count: float) -> None:
        analyst_count = UNLIMITED_ANALYST_COUNT + LIMITED_ANALYST_COUNT
        # About 60% of the sessions make a first-time request, which costs about rho 0.6.
        quota = round(QUOTA_COVERAGE * 0.36 * expected_session_count / analyst_count, 2)
        for index in range(analyst_count):
            self._names.append(name := f"analyst-{index}")
            await self._create_account(name, str(quota) if index < LIMITED_ANALYST_COUNT else None)
        await self._create_account(REVOKED_ANALYST, None)

    async def _create_account(self, name: str, total: str | None) -> None:
        fields: Json = {"name": name, "quota": {DATASET: total}}
        if name == DEFAULT_QUOTA_ANALYST:
            del fields["quota"]
            path = f"/v1/datasets/{DATASET}/default-quota"
            await self._api.fetch_json(path, "PUT", json={"total": total})
        self._use_token(await self._api.fetch_json("/v1/analysts", "POST", json=fields))
        self._writer.write_event(Action("quota", name, total or "Infinity", 0.0, 0.0))

    def _use_token(self, fields: Json) -> None:
        self._api.tokens[fields["name"]] = fields["token"]
        self._writer.write_event(Token(fields["name"], fields["token"]))

    async def run_load(self, rate_per_s: float, should_stop: asyncio.Event) -> None:
        """Start sessions at Poisson times, whatever the responses, until `should_stop` is set."""
        due_s = self._writer.get_time_s()
        async with asyncio.TaskGroup() as sessions:
            while not should_stop.is_set():
                (name,) = self._random.choices(*zip(*BEHAVIOUR_WEIGHTS.items(), strict=True))
                sessions.create_task(getattr(self, name if self._keyed_calls else "request_new")())
                due_s += self._random.expovariate(rate_per_s)
                await asyncio.sleep(due_s - self._writer.get_time_s())

    async def request_new(self) -> None:
        await self._complete_request(self.create_request(), key=self._create_key())

    async def abandon_new(self) -> None:
        await self.post_request(self.create_request(), wait_s=0)

    async def disconnect_new(self) -> None:
        await self.post_request(self.create_request(), timeout_s=self._random.uniform(0.001, 0.03))

    async def race_new(self) -> None:
        request = self.create_request()
        await asyncio.gather(*(self._complete_request(request) for _ in range(3)))

    async def share_draws(self) -> None:
        pool = [item for request in self._requests[-4:] for item in request.statistics[:5]]
        statistics = [item for item in pool if len(item.get("by", ())) < 2]
        shared = self._random.sample(statistics, min(len(statistics), self._random.randint(1, 4)))
        await self._complete_request(self.create_request([*shared, self._create_broad_count()]))

    async def repeat_request(self) -> None:
        await self._complete_request(self._select_recent(self._requests))

    async def pin_snapshot(self) -> None:
        if self._network_snapshots:
            is_new = self._random.random() < 0.5
            request = self.create_request() if is_new else self._select_recent(self._requests)
            (snapshot,) = self._random.sample(list(self._network_snapshots)[-5:], 1)
            await self._complete_request(request, snapshot=snapshot)

    async def reuse_key(self) -> None:
        first = self._select_recent(self._keyed_calls)
        request = self._requests[first.request_number]
        await self._complete_request(request, analyst=first.analyst, key=first.idempotency_key)

    async def misuse_key(self) -> None:
        first = self._select_recent(self._keyed_calls)
        await self.post_request(self.create_request(), first.analyst, key=first.idempotency_key)

    async def read_release(self) -> None:
        if self.release_ids:
            await self.get_release(self._select_recent(list(self.release_ids)), wait_s=0)

    async def request_heavy(self) -> None:
        """A mean of 20,000 cells makes a document that is logged in parts, at 40 sites."""
        (request,) = self._traffic.generate_requests(1, HEAVY_SHAPES)
        statistics = json.loads(request.body)["statistics"]
        if request.shape == "large_histogram":
            statistics[0] |= {"kind": "mean", "column": "bmi", "lower": 15, "upper": 60}
        await self._complete_request(self.create_request(statistics))

    async def request_large_histogram(self) -> None:
        """Sites send the counts of a large release packed."""
        (request,) = self._traffic.generate_requests(1, ("large_histogram",))
        await self._complete_request(self.create_request(json.loads(request.body)["statistics"]))

    async def request_exact_values(self) -> None:
        request = self.create_request(generated.create_exact_statistics(self._random))
        analyst = self._random.choice(self._names[LIMITED_ANALYST_COUNT:])
        await self._complete_request(request, analyst)

    async def request_pooled(self) -> None:
        """Request totals with the smallest noise, and at the same time some of the same draws."""
        exact = [item | {"rho": "0.25"} for item in generated.create_exact_statistics(self._random)]
        statistics = [*exact, self._create_broad_count()]
        analyst = self._random.choice(self._names[LIMITED_ANALYST_COUNT:])
        requests = [self.create_request(items, "pooled") for items in (statistics, statistics[2:])]
        await asyncio.gather(
            self._complete_request(requests[0], analyst, key=self._create_key()),
            self._complete_request(requests[1], analyst),
        )

    async def request_large_body(self) -> None:
        """Send a request that is screened for syntax errors: with one, and then without."""
        statistics = [generated.pad_condition(self._create_broad_count(x)) for x in range(3)]
        await self.post_request(request := self.create_request(statistics), has_syntax_error=True)
        await self._complete_request(request)

    async def request_burst(self) -> None:
        await asyncio.gather(*(self.request_new() for _ in range(BURST_REQUEST_COUNT)))

    async def estimate_saved_release(self) -> None:
        if not self._saved_posts:
            return
        post, snapshot = self._select_recent(self._saved_posts)
        url, start_s = self._random.choice(self._api.urls), self._writer.get_time_s()
        request = self._requests[post.request_number]
        status, body = await self._api.send_request(
            "POST",
            f"{url}/v1/estimates",
            self._random.choice(self._names),
            json=_create_body(request.statistics, snapshot, request.output),
        )
        fields = json.loads(body) if body else {}
        fields.pop("statistics", None)
        self._writer.write_event(Estimate(post.release_id, url, start_s, status, fields))

    async def use_python_client(self) -> None:
        """Record a `Client.release`, with all its retries and hedged copies, as one POST."""
        request = self.create_request()
        key = f"client-key-{request.number}"
        call = self._start_call("POST", None, request_number=request.number, idempotency_key=key)
        unanswered_copy = msgspec.structs.replace(call)

        def request_release() -> tuple[int, bytes]:
            try:
                with self._api.create_client(call.analyst) as client:
                    release = client.release(DATASET, request.statistics, idempotency_key=key)
                    return 200, release.document
            except Refused as error:
                return 409, msgspec.json.encode({"code": error.code, "sites": error.sites})
            except (ReleasePending, RateLimited, Unavailable):
                return 0, b""

        self._record_response(call, *await asyncio.to_thread(request_release))
        if call.status == 409:  # A refusal frees the key, so a delayed copy can still be admitted.
            self._record_response(unanswered_copy, 0, b"")

    async def use_revoked_token(self) -> None:
        """Fill each replica's caches with a token and a request, then invalidate the token."""
        if self._revocation_lock.locked():
            return
        call_api = partial(self._api.fetch_json, f"/v1/analysts/{REVOKED_ANALYST}/token")
        async with self._revocation_lock:
            kind, repeat = self._random.choice(REVOCATION_KINDS), self.create_request()
            if kind == "expire":
                expiry = datetime.now(UTC) + timedelta(seconds=TOKEN_LIFETIME_S)
                try:
                    self._use_token(await call_api("POST", json={"expires_at": expiry.isoformat()}))
                except AssertionError:  # After an outage, an expiry in the past is refused.
                    if datetime.now(UTC) < expiry - timedelta(seconds=MAX_CLOCK_ERROR_S):
                        raise
                    kind = "replace"
            await asyncio.gather(
                *(self.post_request(repeat, REVOKED_ANALYST, url=url) for url in self._api.urls)
            )
            if kind == "expire":
                await asyncio.sleep(expiry.timestamp() + MAX_CLOCK_ERROR_S - time.time())
            else:
                await call_api("POST" if kind == "replace" else "DELETE")
            await asyncio.gather(
                *(
                    self.post_request(request, REVOKED_ANALYST, url=url, has_revoked_token=True)
                    for request in (repeat, self.create_request())
                    for url in self._api.urls
                )
            )
            self._use_token(await call_api("POST"))

    def create_request(self, statistics: list[Json] | None = None, output="sites") -> Request:
        if statistics is None:
            statistics = json.loads(self._traffic.generate_requests(1)[0].body)["statistics"]
            is_full = len(statistics) == 50 or len(statistics[0].get("by", ())) > 1
            statistics += [] if is_full else [self._create_broad_count()]
        request = Request(len(self._requests), statistics, output)
        self._requests.append(request)
        self._writer.write_event(request)
        return request

    async def post_request(
        self, request, analyst=None, snapshot=None, key=None, wait_s=2.0, timeout_s=None, **fields
    ) -> Call:
        call = self._start_call("POST", analyst, request_number=request.number, **fields)
        call.snapshot, call.idempotency_key = snapshot, key
        statistics = request.statistics
        # A rewording may double the code patterns, which a long list has no room for.
        if self._random.random() < 0.5 and all(len(item["where"]) < 5000 for item in statistics):
            statistics = [generated.reword_statistic(item, self._random) for item in statistics]
        if call.has_syntax_error:
            statistics = [*statistics, generated.create_invalid_count(self._random)]
        if key is not None:
            self._keyed_calls.append(call)
        return await self._finish_call(
            call,
            f"/v1/releases?wait={wait_s}",
            timeout_s or wait_s + RESPONSE_TIMEOUT_S,
            json=_create_body(statistics, snapshot, request.output),
            headers={} if key is None else {"Idempotency-Key": key},
        )

    async def get_release(self, release_id: str, wait_s=2.0, analyst=None, **fields) -> Call:
        call = self._start_call("GET", analyst, release_id=release_id, **fields)
        path = f"/v1/releases/{release_id}?wait={wait_s}"
        return await self._finish_call(call, path, wait_s + RESPONSE_TIMEOUT_S)

    async def _complete_request(self, request: Request, analyst=None, **options) -> None:
        """Retry and poll as a client would, up to MAX_CALLS_PER_SESSION calls."""
        analyst, release_id = analyst or self._random.choice(self._names), None
        for _ in range(MAX_CALLS_PER_SESSION):
            if release_id is None or self._random.random() < 0.2:
                call = await self.post_request(request, analyst, **options)
            else:
                call = await self.get_release(release_id, analyst=analyst)
            if call.status in (202, 308):
                release_id = call.fields["id"]
            elif call.fields.get("code") in ("rolled_back", "not_found"):
                release_id = None
            elif call.status not in (0, 429, 503):
                return
            await asyncio.sleep(RETRY_DELAY_S)

    def _start_call(self, method: str, analyst: str | None, url=None, **fields) -> Call:
        analyst = analyst or self._random.choice(self._names)
        url = url or self._random.choice(self._api.urls)
        return Call(method, analyst, url, self._writer.get_time_s(), **fields)

    async def _finish_call(self, call: Call, path: str, timeout_s: float, **options) -> Call:
        status, body = await self._api.send_request(
            call.method, call.url + path, call.analyst, timeout_s, **options
        )
        return self._record_response(call, status, body)

    def _record_response(self, call: Call, status: int, body: bytes) -> Call:
        call.status, call.end_s = status, self._writer.get_time_s()
        if call.status == 200:
            fields = msgspec.structs.asdict(msgspec.json.decode(body, type=_DocumentHead))
            call.document_digest = self._writer.write_document(body)
            self.roster_ids.add(fields["roster"])
            self._network_snapshots[fields["snapshot"]] = None
            if call.method == "POST":
                self._saved_posts.append((call, fields["snapshot"]))
        else:
            call.fields = fields = json.loads(body) if body else {}
        if "id" in fields:
            call.release_id = call.release_id or fields["id"]
            self.release_ids[fields["id"]] = None
        self._writer.write_event(call)
        return call

    def _create_broad_count(self, variant: int = 0) -> Json:
        """Return a new count of most rows, which tells a site's snapshots apart despite noise."""
        number = len(self._requests)
        where = f"zip3 <> {number % 1000} AND age <> {number // 1000 + 40 * variant}"
        return {"kind": "count", "where": where, "rho": "0.05"}

    def _create_key(self) -> str | None:
        is_keyed = not self._keyed_calls or self._random.random() < 0.5
        return f"key-{len(self._requests)}" if is_keyed else None

    def _select_recent(self, items):
        """Return one of the last few items half of the time, and otherwise any item."""
        return self._random.choice(items[-8:] if self._random.random() < 0.5 else items)
