"""Open-loop analysts. Every call goes to a random coordinator, once, and is recorded."""

import asyncio
import itertools
import json
import random
import ssl
import time
import tomllib
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
import zstandard

from benchmarks.traffic import DATASET, HEAVY_SHAPES, Traffic
from stickystats.client.client import Client
from stickystats.client.errors import (
    RateLimited,
    Refused,
    ReleasePending,
    Unauthenticated,
    Unavailable,
)
from tests.faults import statistics as generated
from tests.faults.events import COHORT_TEXTS, add_event_condition
from tests.faults.record import (
    MAX_CLOCK_ERROR_S,
    Action,
    Call,
    Cancellation,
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
CANCELLING_ANALYST = "cancelling"  # It sends each request once.
REVOCATION_KINDS = ("replace", "delete", "expire")
TOKEN_LIFETIME_S = 1.5
DEFAULT_QUOTA_ANALYST = "analyst-1"  # A limited analyst that is created without a quota.
# A limited analyst's quota covers about this share of its first-time requests.
QUOTA_COVERAGE = 0.4
UNLIMITED_ANALYST_COUNT = 6
LIMITED_ANALYST_COUNT = 2
ANALYST_NAMES = [f"analyst-{x}" for x in range(UNLIMITED_ANALYST_COUNT + LIMITED_ANALYST_COUNT)]
BEHAVIOUR_WEIGHTS = {
    "request_new": 30,
    "abandon_new": 10,
    "disconnect_new": 4,
    "cancel_new": 6,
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
MARGIN_WEIGHTS = {"request_margin": 8, "request_default_margin": 4, "repeat_margin": 12}
NAMED_COHORT_WEIGHTS = {"save_cohort": 3, "request_named_cohort": 8}
RESTORE_WEIGHTS = {"repeat_saved_release": 15}
RECENT_POST_COUNT = 100
TOTALS_VIEW_PROBABILITY = 0.25
ALTERNATIVE_BODY_PROBABILITY = 0.8
BURST_REQUEST_COUNT = 120  # Above 64 active attempts, calls, replies and assemblies are batched.


class _DocumentHead(msgspec.Struct):
    id: str
    roster: str
    snapshot: str


def _create_body(statistics: list[Json], snapshot: str | None, output: str) -> Json:
    body = {"dataset": DATASET, "snapshot": snapshot, "statistics": statistics}
    return body if output == "sites" else body | {"output": output}


class Api:
    def __init__(self, client_config_path: Path, moved_urls: Mapping[str, str]):
        """`moved_urls` has each moved replica's current URL. The record keeps its first one."""
        self._moved_urls = moved_urls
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
            [self._moved_urls.get(url, url) for url in self.urls],
            self.tokens[analyst],
            ca_file=self._ca_file,
            timeout_s=CLIENT_TIMEOUT_S,
            on_progress=None,
        )

    async def send_request(self, *arguments, **options) -> tuple[int, bytes]:
        return (await self.fetch_response(*arguments, **options))[:2]

    async def fetch_response(
        self,
        method,
        url,
        analyst=ADMINISTRATOR,
        timeout_s=RESPONSE_TIMEOUT_S,
        headers=(),
        **options,
    ) -> tuple[int, bytes, Mapping[str, str]]:
        """Return the status, body and headers. The status is 0 without a complete response."""
        origin, separator, path = url.partition("/v1/")
        url = self._moved_urls.get(origin, origin) + separator + path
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
                body = zstandard.decompress(body) if is_compressed else body
                return response.status, body, response.headers
        return 0, b"", {}

    async def fetch_json(
        self, path: str, method="GET", timeout_s=120.0, on_retry=lambda: None, **options
    ) -> Json:
        """Call as the administrator, and retry while the coordinator is unavailable."""
        async with asyncio.timeout(timeout_s):
            while True:
                url = random.choice(self.urls) + path
                status, body = await self.send_request(method, url, **options)
                if status not in (0, 503):
                    assert status == 200, f"{method} {path}: status {status}, {body!r}"
                    return json.loads(body)
                on_retry()
                await asyncio.sleep(RETRY_DELAY_S)


class Analysts:
    def __init__(self, api: Api, writer: RecordWriter, seed: int, has_events: bool = False):
        self._has_events = has_events
        self._api = api
        self._writer = writer
        self._traffic = Traffic(seed, 1)
        self._random = random.Random(seed)
        self._names = ANALYST_NAMES
        self._weights = dict(BEHAVIOUR_WEIGHTS)
        self._membership_size = 0
        self._margin_requests: list[Request] = []
        self._saved_cohorts: list[tuple[str, str]] = []  # The reference, and the cohort's text.
        self._cohort_numbers = itertools.count()
        self._requests: list[Request] = []
        self._keyed_calls: list[Call] = []
        self._saved_posts: list[tuple[Call, str]] = []  # With the document's network snapshot.
        self._totals_calls: list[Call] = []
        self._document_digests: dict[str, str] = {}  # By release id.
        self._revocation_lock = asyncio.Lock()
        self._network_snapshots: dict[str, None] = {}
        self.release_ids: dict[str, None] = {}
        self.roster_ids: set[str] = set()

    async def create_accounts(self, expected_session_count: float) -> None:
        # About 60% of the sessions make a first-time request, which costs about rho 0.6.
        quota = round(QUOTA_COVERAGE * 0.36 * expected_session_count / len(self._names), 2)
        for index, name in enumerate(self._names):
            await self._create_account(name, str(quota) if index < LIMITED_ANALYST_COUNT else None)
        for name in (REVOKED_ANALYST, CANCELLING_ANALYST):
            await self._create_account(name, None)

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

    def enable_margins(self, membership_size: int) -> None:
        """From now on, every roster must be the membership or lack only sites that are missing."""
        self._membership_size = membership_size
        self.enable_behaviours(MARGIN_WEIGHTS)

    def enable_behaviours(self, weights: Mapping[str, float]) -> None:
        self._weights |= weights

    async def run_load(self, rate_per_s: float, should_stop: asyncio.Event) -> None:
        """Start sessions at Poisson times, whatever the responses, until `should_stop` is set."""
        due_s = self._writer.get_time_s()
        async with asyncio.TaskGroup() as sessions:
            while not should_stop.is_set():
                (name,) = self._random.choices(*zip(*self._weights.items(), strict=True))
                sessions.create_task(getattr(self, name if self._keyed_calls else "request_new")())
                due_s += self._random.expovariate(rate_per_s)
                await asyncio.sleep(due_s - self._writer.get_time_s())

    async def request_new(self) -> None:
        await self._complete_request(self.create_request(), key=self._create_key())

    async def abandon_new(self) -> None:
        await self.post_request(self.create_request(), wait_s=0)

    async def disconnect_new(self) -> None:
        await self.post_request(self.create_request(), timeout_s=self._random.uniform(0.001, 0.03))

    async def cancel_new(self) -> None:
        """Cancel a request that another analyst may share, and use its key for another one."""
        request, is_shared = self.create_request(), self._random.random() < 0.5
        options = {"analyst": CANCELLING_ANALYST, "key": f"cancelled-key-{request.number}"}
        async with asyncio.TaskGroup() as tasks:
            post = tasks.create_task(self.post_request(request, wait_s=0, **options))
            if is_shared:
                tasks.create_task(self._complete_request(request))
            if (await post).status == 202 and await self._cancel_release(post.result()) == 204:
                await self.post_request(self.create_request(), **options)

    async def _cancel_release(self, post: Call) -> int:
        analyst = ADMINISTRATOR if self._random.random() < 0.25 else post.analyst
        url = f"{self._random.choice(self._api.urls)}/v1/releases/{post.release_id}"
        start_s = self._writer.get_time_s()
        status, body = await self._api.send_request("DELETE", url, analyst)
        fields = (start_s, self._writer.get_time_s(), status, json.loads(body or "{}").get("code"))
        self._writer.write_event(
            Cancellation(analyst, post.request_number, post.release_id, *fields)
        )
        return status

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

    async def repeat_saved_release(self) -> None:
        if self._saved_posts:
            post, snapshot = self._random.choice(self._saved_posts[-RECENT_POST_COUNT:])
            await self._complete_request(self._requests[post.request_number], snapshot=snapshot)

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
        request = self.create_request(self._create_exact_statistics())
        analyst = self._random.choice(self._names[LIMITED_ANALYST_COUNT:])
        await self._complete_request(request, analyst)

    async def request_pooled(self) -> None:
        """Request totals with the smallest noise, and at the same time some of the same draws."""
        exact = [item | {"rho": "0.25"} for item in self._create_exact_statistics()]
        statistics = [*exact, self._create_broad_count()]
        analyst = self._random.choice(self._names[LIMITED_ANALYST_COUNT:])
        requests = [self.create_request(items, "pooled") for items in (statistics, statistics[2:])]
        await asyncio.gather(
            self._complete_request(requests[0], analyst, key=self._create_key()),
            self._complete_request(requests[1], analyst),
        )

    async def request_margin(self) -> None:
        await self._request_at_margin(*generated.select_margin(self._membership_size, self._random))

    async def request_default_margin(self) -> None:
        """Expect the cost that the dataset states."""
        dataset = await self._api.fetch_json(f"/v1/datasets/{DATASET}")
        if (default := dataset["default_margin"])["cost"] is not None:
            await self._request_at_margin(default["margin"], default["cost"])

    async def _request_at_margin(self, margin: int, rho: str) -> None:
        count = {"kind": "count", "where": self._create_broad_count()["where"]}
        fields = {"statistics": [count | {"margin": margin}]}
        request = self.create_request([count | {"rho": rho}], alternative_fields=fields)
        self._margin_requests.append(request)
        await self._complete_request(request, key=self._create_key())

    async def repeat_margin(self) -> None:
        if self._margin_requests:
            await self._complete_request(self._select_recent(self._margin_requests))

    async def save_cohort(self) -> None:
        """Save a name's only version, or two versions of which requests pin the second."""
        name, start_s = f"cohort-{next(self._cohort_numbers)}", self._writer.get_time_s()
        texts = self._random.sample(COHORT_TEXTS, self._random.randint(1, 2))
        for text in texts:
            design = {"definitions": {"define": {"cohort": text}}}
            fields = {"title": name, "dataset": DATASET, "design": design}
            saved = await self._api.fetch_json(f"/v1/cohorts/{name}", "PUT", json=fields)
        reference = name if len(texts) == 1 else f"{name}@{saved['version']}"
        self._writer.write_event(
            Action("cohort", reference, "", start_s, self._writer.get_time_s())
        )
        self._saved_cohorts.append((reference, text))

    async def request_named_cohort(self) -> None:
        if not self._saved_cohorts:
            return
        reference, text = self._select_recent(self._saved_cohorts)
        statistics = generated.create_exact_statistics(self._random)
        request = self.create_request(
            [item | {"where": f"exists({text}) AND ({item['where']})"} for item in statistics],
            alternative_fields={"statistics": statistics, "saved_cohort": reference},
        )
        analyst = self._random.choice(self._names[LIMITED_ANALYST_COUNT:])
        await self._complete_request(request, analyst, key=self._create_key())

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
                fields = {"code": error.code, "sites": error.sites, "detail": error.detail}
                return 409, msgspec.json.encode(fields | {"is_charged": error.is_charged})
            except Unauthenticated:
                return 401, b""
            except (ReleasePending, RateLimited, Unavailable):
                return 0, b""

        self._record_response(call, *await asyncio.to_thread(request_release))
        # A refusal frees the key for a delayed copy, and a 401 can follow an admitted one.
        if call.status in (401, 409):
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
                await self._invalidate_token(call_api, kind)
            await asyncio.gather(
                *(
                    self.post_request(request, REVOKED_ANALYST, url=url, has_revoked_token=True)
                    for request in (repeat, self.create_request())
                    for url in self._api.urls
                )
            )
            self._use_token(await call_api("POST"))

    async def _invalidate_token(self, call_api, kind: str) -> None:
        """An unanswered copy of the call can take effect later, so its action is unconfirmed."""
        start_s, retries = self._writer.get_time_s(), []
        try:
            method = "POST" if kind == "replace" else "DELETE"
            await call_api(method, on_retry=partial(retries.append, None))
        finally:  # The end of the load can interrupt it.
            interval_s = (start_s, self._writer.get_time_s())
            action = Action("token", REVOKED_ANALYST, kind, *interval_s, is_confirmed=not retries)
            self._writer.write_event(action)

    def create_request(
        self, statistics: list[Json] | None = None, output="sites", **fields
    ) -> Request:
        if statistics is None:
            statistics = json.loads(self._traffic.generate_requests(1)[0].body)["statistics"]
            is_full = len(statistics) == 50 or len(statistics[0].get("by", ())) > 1
            statistics += [] if is_full else [self._create_broad_count()]
        request = Request(len(self._requests), statistics, output, **fields)
        self._requests.append(request)
        self._writer.write_event(request)
        return request

    async def post_request(
        self, request, analyst=None, snapshot=None, key=None, wait_s=2.0, timeout_s=None, **fields
    ) -> Call:
        """A `body` in `fields`, which a charged refusal has offered, is sent unchanged."""
        offered_body = fields.pop("body", None)
        call = self._start_call("POST", analyst, request_number=request.number, **fields)
        call.snapshot, call.idempotency_key = snapshot, key
        statistics = request.statistics
        # A rewording may double the code patterns, which a long list has no room for.
        if self._random.random() < 0.5 and all(len(item["where"]) < 5000 for item in statistics):
            statistics = [generated.reword_statistic(item, self._random) for item in statistics]
        if call.has_syntax_error:
            statistics = [*statistics, generated.create_invalid_count(self._random)]
        body = _create_body(statistics, snapshot, request.output)
        if offered_body:
            body = offered_body
        elif request.alternative_fields and self._random.random() < ALTERNATIVE_BODY_PROBABILITY:
            body |= request.alternative_fields
            call.saved_cohort = body.get("saved_cohort")
        if key is not None and call.analyst != CANCELLING_ANALYST:
            self._keyed_calls.append(call)
        return await self._finish_call(
            call,
            f"/v1/releases?wait={wait_s}",
            timeout_s or wait_s + RESPONSE_TIMEOUT_S,
            json=body,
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
            elif body := call.fields.get("request"):
                release_id, options = None, {"snapshot": body["snapshot"], "body": body}
            elif call.status not in (0, 429, 503):
                return
            await asyncio.sleep(RETRY_DELAY_S)

    def _start_call(self, method: str, analyst: str | None, url=None, **fields) -> Call:
        analyst = analyst or self._random.choice(self._names)
        url = url or self._random.choice(self._api.urls)
        return Call(method, analyst, url, self._writer.get_time_s(), **fields)

    async def _finish_call(self, call: Call, path: str, timeout_s: float, **options) -> Call:
        is_totals = not call.is_final and self._random.random() < TOTALS_VIEW_PROBABILITY
        url = call.url + path + "&view=totals" * is_totals
        status, body, headers = await self._api.fetch_response(
            call.method, url, call.analyst, timeout_s, **options
        )
        if status == 200:
            call.missing_sites = headers.get("Missing-Sites", "").replace(",", " ").split()
        return self._record_response(call, status, body, is_totals)

    def record_totals_calls(self) -> None:
        """After the final reads, record each totals view as a read of its release's document."""
        for call in self._totals_calls:
            call.document_digest = self._document_digests.get(call.release_id)
            self._writer.write_event(call)

    def _record_response(self, call: Call, status: int, body: bytes, is_totals=False) -> Call:
        call.status, call.end_s = status, self._writer.get_time_s()
        if call.status == 200:
            fields = msgspec.structs.asdict(msgspec.json.decode(body, type=_DocumentHead))
            digest = self._writer.write_document(body)
            if is_totals:
                call.totals_digest = digest
                self._totals_calls.append(call)
            else:
                call.document_digest = self._document_digests[fields["id"]] = digest
            self.roster_ids.add(fields["roster"])
            self._network_snapshots[fields["snapshot"]] = None
            if call.method == "POST":
                self._saved_posts.append((call, fields["snapshot"]))
        else:
            call.fields = fields = json.loads(body) if body else {}
        if "id" in fields:
            call.release_id = call.release_id or fields["id"]
            self.release_ids[fields["id"]] = None
        if call.totals_digest is None:
            self._writer.write_event(call)
        return call

    def _create_exact_statistics(self) -> list[Json]:
        statistics = generated.create_exact_statistics(self._random)
        return add_event_condition(statistics, self._random) if self._has_events else statistics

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
