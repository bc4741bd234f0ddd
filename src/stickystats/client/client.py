"""The Python client."""

import copy
import math
import os
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import Any, Self, TypeVar, Unpack
from urllib.parse import quote, urlencode

import msgspec

from stickystats.client.arguments import (
    check_duration,
    check_text,
    convert_argument,
    convert_mapping,
)
from stickystats.client.cohorts import EventOptions, resolve_saved_names
from stickystats.client.columns import format_value
from stickystats.client.configuration import CONFIG_VARIABLE as CONFIG_VARIABLE
from stickystats.client.configuration import Configuration
from stickystats.client.connections import ConnectionPool
from stickystats.client.edges import ColumnScales
from stickystats.client.endpoint import Response
from stickystats.client.errors import (
    ClientError,
    ConfigurationError,
    InvalidRequest,
    NotFound,
    RateLimited,
    ReleasePending,
    RolledBack,
    RosterChanged,
    Unavailable,
    UnsupportedFormat,
    describe_delays,
)
from stickystats.client.library import CodeSets, Cohorts
from stickystats.client.names import RequestedStatistic, match_statistics
from stickystats.client.release import Release
from stickystats.client.resources import (
    Analyst,
    CatalogueEntry,
    CataloguePage,
    Credentials,
    Dataset,
    DefaultQuota,
    Pending,
    ReleaseEstimate,
)
from stickystats.client.statistics import (
    Axes,
    Count,
    Histogram,
    Mean,
    Number,
    Output,
    RequestOptions,
    Statistic,
    Variance,
    encode_request,
)
from stickystats.privacy.default_margin import DefaultMargin
from stickystats.protocol.concepts import (
    DEFAULT_CONCEPT_LIMIT,
    MAX_CONCEPT_LIMIT,
    Concept,
    ConceptList,
)
from stickystats.protocol.totals import FULL_VIEW, VIEWS
from stickystats.runtime.config import AXIS_INDEXES_HEADER, CODE_WARNINGS_HEADER

FIRST_WAIT_S = 1.0  # After it, the client reports which sites a release waits for.
POLL_WAIT_S = 5.0
# A call that issues a token is not idempotent, so it outlasts the server's own timeouts.
CREDENTIALS_WAIT_S = 6.0
MAX_PAGE_SIZE = 100
ESTIMATES_PATH = "/v1/estimates"

T = TypeVar("T")
ProgressCallback = Callable[[Pending], None]


def print_progress(pending: Pending) -> None:
    """The default progress callback: one line on standard error."""
    sites = describe_delays(pending.waiting_for, pending.reasons) or "the coordinator"
    print(format_value(f"release {pending.id} is waiting for {sites}"), file=sys.stderr)


class Client:
    """A thread-safe client of one network's coordinators.

    `timeout_s` bounds the wait for a release (`None`: no bound), and `retry_timeout_s` the retries
    of one call while no coordinator serves it. `on_progress` is called whenever the set of sites
    that a pending release waits for changes. `proxy` is the URL of an HTTP CONNECT proxy; `None`
    selects it by HTTPS_PROXY and NO_PROXY, and an empty string disables it. With
    `view="totals"`, a release downloads the sites' values and signatures only when they are used.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_file: str | os.PathLike[str] | None = None,
        *,
        timeout_s: float | None = None,
        retry_timeout_s: float = 30.0,
        on_progress: ProgressCallback | None = print_progress,
        purpose: str | None = None,
        proxy: str | None = None,
        view: str = FULL_VIEW,
    ) -> None:
        self._pool = ConnectionPool(urls, token or "", ca_file, proxy)
        self._pinned_snapshots: dict[str, str] = {}
        self._scales = ColumnScales()
        self.timeout_s = timeout_s
        self.retry_timeout_s = retry_timeout_s
        self.on_progress = on_progress
        self.purpose = purpose
        self.view = view
        self._check_options()

    @classmethod
    def from_config(cls, path: str | os.PathLike[str] | None = None, **options: Any) -> Self:
        """Read `urls`, `token`, `ca_file` and `proxy` from TOML: `path` or $STICKYSTATS_CONFIG.

        A session of `stickystats login` replaces `token`. `options` are the constructor's keyword
        arguments, and override both. The URLs of moved coordinator replicas are kept in `path` +
        ".moved", or beside the session.
        """
        config = Configuration(path)
        token, is_session = (
            (options["token"], False) if "token" in options else config.select_token()
        )
        fields = {"urls": config.urls, "ca_file": config.ca_file, "proxy": config.proxy}
        client = cls(**{**fields, "token": token, **options})
        client._pool.has_session = is_session
        client._pool.use_moved_url_file(
            Path(f"{config.session_path if is_session else config.path.absolute()}.moved")
        )
        return client

    def close(self) -> None:
        self._pool.close_connections()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def cohorts(self) -> Cohorts:
        return Cohorts(self._call_api, self._send_call)

    @property
    def code_sets(self) -> CodeSets:
        return CodeSets(self._call_api, self._send_call)

    def pin_snapshot(self, dataset: str, snapshot: str | None = None) -> Self:
        """Return a client whose requests on `dataset` use `snapshot` (default: the current one)."""
        if snapshot is not None:
            check_text("snapshot", snapshot)
        current_snapshot = self.get_dataset(dataset).snapshot  # An unknown `dataset` is an error.
        if (snapshot := snapshot or current_snapshot) is None:
            raise Unavailable(f"dataset {dataset!r} has no snapshot until every site publishes")
        pinned = copy.copy(self)
        pinned._pinned_snapshots = {**self._pinned_snapshots, dataset: snapshot}
        return pinned

    def count(
        self, dataset: str, *, output: Output | None = None, **options: Unpack[RequestOptions]
    ) -> Release:
        return self._release_statistic(dataset, Count, output, options)

    def histogram(
        self,
        dataset: str,
        by: Axes,
        *,
        output: Output | None = None,
        **options: Unpack[RequestOptions],
    ) -> Release:
        return self._release_statistic(dataset, partial(Histogram, by), output, options)

    def mean(
        self,
        dataset: str,
        column: str,
        lower: Number | None = None,
        upper: Number | None = None,
        by: Axes | None = None,
        *,
        output: Output | None = None,
        **options: Unpack[RequestOptions],
    ) -> Release:
        return self._release_statistic(
            dataset, partial(Mean, column, lower, upper, by), output, options
        )

    def variance(
        self,
        dataset: str,
        column: str,
        lower: Number | None = None,
        upper: Number | None = None,
        by: Axes | None = None,
        *,
        output: Output | None = None,
        **options: Unpack[RequestOptions],
    ) -> Release:
        return self._release_statistic(
            dataset, partial(Variance, column, lower, upper, by), output, options
        )

    def release(
        self,
        dataset: str,
        statistics: Sequence[Statistic],
        *,
        snapshot: str | None = None,
        purpose: str | None = None,
        idempotency_key: str | None = None,
        output: Output | None = None,
        **events: Unpack[EventOptions],
    ) -> Release:
        """Request `statistics` atomically and wait for the document.

        `output="pooled"` releases only the totals over the sites, with far less noise.
        """
        snapshot = self._select_snapshot(dataset, snapshot)
        purpose = self.purpose if purpose in (None, "") else purpose
        find_scale = partial(self._scales.find_scale, self.get_dataset, dataset)
        # Resolved here, once, so that a retry cannot meet a newer version of a name.
        events = resolve_saved_names(dataset, events, self.cohorts.get, self.code_sets.get)
        body = encode_request(dataset, statistics, snapshot, purpose, output, find_scale, events)
        if idempotency_key is not None:
            _check_idempotency_key(idempotency_key)
        # Without a key, a retry after a rotation would resolve a new snapshot and pay again. A
        # pinned request is idempotent by itself, and needs no log write if it is a repeat.
        if idempotency_key is None and snapshot is None:
            idempotency_key = os.urandom(16).hex()
        headers = {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        return self._wait_for_release("POST", "/v1/releases", body, headers)

    def estimate(
        self,
        dataset: str,
        statistics: Sequence[Statistic],
        *,
        snapshot: str | None = None,
        output: Output | None = None,
        **events: Unpack[EventOptions],
    ) -> ReleaseEstimate:
        """Return the cost, margins and expected refusals of `release`, without charging."""
        snapshot = self._select_snapshot(dataset, snapshot)
        find_scale = partial(self._scales.find_scale, self.get_dataset, dataset)
        events = resolve_saved_names(dataset, events, self.cohorts.get, self.code_sets.get)
        body = encode_request(
            dataset, statistics, snapshot, self.purpose, output, find_scale, events
        )
        return self._call_api("POST", ESTIMATES_PATH, ReleaseEstimate, msgspec.Raw(body))

    def search(
        self, text: str = "", *, dataset: str | None = None, limit: int = 50
    ) -> list[CatalogueEntry]:
        """Return up to `limit` saved releases whose descriptions match `text`, newest first."""
        if not isinstance(text, str):
            raise InvalidRequest(f"text must be a string, got {text!r}")
        if dataset is not None:
            check_text("dataset", dataset)
        if not isinstance(limit, int | Integral) or limit < 0:
            raise InvalidRequest(f"limit must be a non-negative integer, got {limit!r}")
        entries: list[CatalogueEntry] = []
        before: int | None = None
        while len(entries) < limit:
            page_size = min(limit - len(entries), MAX_PAGE_SIZE)
            fields = {"search": text, "dataset": dataset, "limit": page_size, "before": before}
            query = urlencode(
                {key: value for key, value in fields.items() if value not in (None, "")}
            )
            page = self._call_api("GET", f"/v1/releases?{query}", CataloguePage)
            entries += page.releases
            if (before := page.next) is None:
                break
        return entries

    def get_release(self, release_id: str) -> Release:
        """Return a saved release, or wait for a pending one."""
        return self._wait_for_release("GET", _build_path("releases", release_id))

    def cancel_release(self, release_id: str) -> None:
        """Cancel the caller's pending request; as an administrator, every request for the release.

        Raises `AlreadyDecided` once every site has accepted the release.
        """
        self._send_call("DELETE", _build_path("releases", release_id))

    def get_dataset(self, name: str) -> Dataset:
        return self._call_api("GET", _build_path("datasets", name), Dataset)

    def list_datasets(self) -> list[Dataset]:
        return self._call_api("GET", "/v1/datasets", dict[str, list[Dataset]])["datasets"]

    def search_codes(
        self,
        dataset: str,
        text: str,
        *,
        system: str = "",
        domain: str = "",
        limit: int = DEFAULT_CONCEPT_LIMIT,
    ) -> list[Concept]:
        """Search the dataset's vocabulary for a code, or for words of a name. It is free."""
        return self._list_concepts(dataset, search=text, system=system, domain=domain, limit=limit)

    def get_concepts(
        self,
        dataset: str,
        *codes: str,
        system: str = "",
        relation: str = "",
        limit: int = MAX_CONCEPT_LIMIT,
    ) -> list[Concept]:
        """Return the known `codes`, or their `relation`: "parents", "children" or "maps_to"."""
        return self._list_concepts(
            dataset, codes=",".join(codes), system=system, relation=relation, limit=limit
        )

    def _find_code_names(
        self, dataset: str, definition: bytes, axis_index: int, codes: list[str]
    ) -> dict[str, str]:
        """A release is returned without names on failure."""
        from stickystats.client.code_names import find_code_system  # It imports NumPy.

        try:
            system = find_code_system(definition, axis_index, self.get_dataset(dataset).schema)
            concepts = self.get_concepts(dataset, *codes, system=system) if system else []
        except (ClientError, ValueError, KeyError):
            return {}
        return {concept.code: concept.name for concept in concepts}

    def _list_concepts(self, dataset: str, **parameters: str | int | None) -> list[Concept]:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        path = f"{_build_path('datasets', dataset)}/codes?{query}"
        result = self._call_api("GET", path, ConceptList)
        if not result.has_vocabulary:
            raise ValueError(f"dataset {dataset!r} has no vocabulary")
        return result.concepts

    def get_roster(self, roster_id: str) -> dict[str, Any]:
        """Return the site names and public keys of the roster that a document names."""
        return self._call_api("GET", _build_path("rosters", roster_id), dict[str, Any])

    def create_analyst(
        self,
        name: str,
        quota: Mapping[str, Number | None] | None = None,
        *,
        is_administrator: bool = False,
        expires_at: datetime | None = None,
    ) -> Credentials:
        """A dataset that `quota` omits has the default quota, and one with `None` has no limit."""
        fields = {
            "name": name,
            "quota": {} if quota is None else convert_mapping("quota", quota),
            "is_administrator": is_administrator,
            "expires_at": expires_at,
        }
        return self._call_api("POST", "/v1/analysts", Credentials, fields)

    def get_analyst(self, name: str | None = None) -> Analyst:
        """Return the analyst `name` (default: the caller) with its quotas."""
        path = "/v1/me" if name is None else _build_path("analysts", name)
        return self._call_api("GET", path, Analyst)

    def list_analysts(self) -> list[Analyst]:
        return self._call_api("GET", "/v1/analysts", dict[str, list[Analyst]])["analysts"]

    def set_quota(self, name: str, quota: Mapping[str, Number | None]) -> Analyst:
        """Replace all quotas of `name`. `quota` is as in `create_analyst`."""
        body = convert_mapping("quota", quota)
        return self._call_api("PUT", _build_path("analysts", name, "quota"), Analyst, body)

    def update_quota(self, name: str, changes: Mapping[str, Number | None]) -> Analyst:
        """Atomically change the quotas of the datasets in `changes`. `None` removes a limit."""
        body = convert_mapping("changes", changes)
        return self._call_api("PATCH", _build_path("analysts", name, "quota"), Analyst, body)

    def set_default_quota(self, dataset: str, total: Number | None) -> DefaultQuota:
        """`None` is no limit, and "default" is 1% of the smallest site budget."""
        path = _build_path("datasets", dataset, "default-quota")
        return self._call_api("PUT", path, DefaultQuota, {"total": total})

    def set_default_margin(self, dataset: str, margin: int | None) -> DefaultMargin:
        """`None` is the finest margin at which the default quota buys 100 counts."""
        path = _build_path("datasets", dataset, "default-margin")
        return self._call_api("PUT", path, DefaultMargin, {"margin": margin})

    def confirm_token(self, name: str) -> Analyst:
        """Reactivate the token of `name`, which the restore of a backup has suspended."""
        return self._call_api("POST", _build_path("analysts", name, "token", "confirm"), Analyst)

    def link_identity(self, name: str, subject: str) -> Analyst:
        """Let the identity provider's user `subject` sign in as the analyst `name`."""
        path = _build_path("analysts", name, "identity")
        return self._call_api("PUT", path, Analyst, {"subject": subject})

    def replace_token(self, name: str, *, expires_at: datetime | None = None) -> Credentials:
        """Issue a new token to `name`, which revokes the previous one."""
        path = _build_path("analysts", name, "token")
        return self._call_api("POST", path, Credentials, {"expires_at": expires_at})

    def revoke_token(self, name: str) -> Analyst:
        """Revoke the token of `name`, and cancel its pending requests. Its charges remain."""
        return self._call_api("DELETE", _build_path("analysts", name, "token"), Analyst)

    def _release_statistic(
        self,
        dataset: str,
        create_statistic: Callable[..., Statistic],
        output: Output | None,
        options: RequestOptions,
    ) -> Release:
        fields: dict[str, Any] = dict(options)
        events = {name: fields.pop(name, None) for name in EventOptions.__annotations__}
        return self.release(dataset, [create_statistic(**fields)], output=output, **events)

    def _check_options(self) -> None:
        """The options are attributes, so a caller can change them between calls."""
        check_duration("retry_timeout_s", self.retry_timeout_s)
        if self.timeout_s is not None:
            check_duration("timeout_s", self.timeout_s)
        if self.view not in VIEWS:
            raise ConfigurationError(f"view must be {' or '.join(VIEWS)}, got {self.view!r}")
        if not (self.on_progress is None or callable(self.on_progress)):
            raise ConfigurationError(f"on_progress must be callable, got {self.on_progress!r}")

    def _select_snapshot(self, dataset: str, snapshot: str | None) -> str | None:
        return self._pinned_snapshots.get(dataset) if snapshot is None else snapshot

    def _fetch_roster(self, roster_id: str) -> bytes:
        return msgspec.json.encode(self.get_roster(roster_id))

    def _fetch_document(self, release_id: str) -> bytes:
        return self._send_call("GET", _build_path("releases", release_id)).body

    def _call_api(self, method: str, path: str, response_type: type[T], fields: Any = None) -> T:
        return _decode_response(self._send_call(method, path, fields), response_type)

    def _send_call(self, method: str, path: str, fields: Any = None) -> Response:
        self._check_options()
        if not isinstance(fields, msgspec.Raw):
            fields = convert_argument("body", fields)
        return self._pool.send_request(
            method,
            path,
            None if fields is None else msgspec.json.encode(fields),
            wait_s=CREDENTIALS_WAIT_S if method == "POST" else 0.0,
            deadline_s=time.monotonic() + self.retry_timeout_s,
            # A late copy of a write could undo a later one, or revoke the token just issued.
            is_hedged=method == "GET" or path == ESTIMATES_PATH,
        )

    def _wait_for_release(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Release:
        self._check_options()
        deadline_s = math.inf if self.timeout_s is None else time.monotonic() + self.timeout_s
        wait_s = FIRST_WAIT_S
        pending: Pending | None = None
        reported: Pending | None = None
        requested: list[RequestedStatistic] = []
        code_warnings: list[str] = []
        view_query = "" if self.view == FULL_VIEW else f"&view={self.view}"
        first_request = (method, path, body, headers)
        lost_ids: set[str] = set()
        while True:
            now_s = time.monotonic()
            wait_s = max(0.0, min(wait_s, deadline_s - now_s))
            retry_deadline_s = now_s + self.retry_timeout_s
            try:
                response = self._pool.send_request(
                    method,
                    f"{path}?wait={wait_s:.3f}{view_query}",
                    body,
                    headers=headers,
                    wait_s=wait_s,
                    deadline_s=min(deadline_s, retry_deadline_s),
                    is_hedged=True,
                )
            except (RolledBack, NotFound) as error:
                method, path, body, headers = first_request
                if method == "GET":
                    raise
                # A rollback leaves no record of a request that no site received.
                if isinstance(error, NotFound):
                    if pending is None or pending.id in lost_ids:
                        raise
                    lost_ids.add(pending.id)
                pending = None
                continue
            except (Unavailable, RateLimited) as error:
                if pending is None:
                    raise
                # The id is unknown, and the 404 waits only for invited `sites`.
                if error.sites and first_request[0] == "POST" and pending.id not in lost_ids:
                    lost_ids.add(pending.id)
                    (method, path, body, headers), pending = first_request, None
                    continue
                # Without the release's id, the caller could only request it again.
                if deadline_s <= max(retry_deadline_s, time.monotonic()):
                    raise ReleasePending(
                        pending.id, pending.waiting_for, pending.reasons
                    ) from error
                advice = f"release {pending.id} was pending, and `get_release` resumes the wait"
                error.release_id, error.args = pending.id, (f"{error}; {advice}",)
                raise
            except RosterChanged as error:
                if error.is_charged and pending is not None:
                    error.release_id = pending.id  # It gets a document once its sites connect.
                raise
            if body is not None:
                requested = match_statistics(body, response.headers.get(AXIS_INDEXES_HEADER))
                code_warnings = msgspec.json.decode(
                    response.headers.get(CODE_WARNINGS_HEADER, "[]")
                )
            if response.status == 200:
                missing_sites = response.headers.get("Missing-Sites", "").replace(",", " ").split()
                release = Release(
                    response.body,
                    self._fetch_roster,
                    requested,
                    missing_sites,
                    self._fetch_document,
                )
                release.warnings = code_warnings
                for result in release.statistics:
                    result.add_code_names(partial(self._find_code_names, release.dataset))
                return release
            pending = _decode_response(response, Pending)  # 202, or 308 for a superseded id
            if response.status == 202:
                if time.monotonic() >= deadline_s:
                    raise ReleasePending(pending.id, pending.waiting_for, pending.reasons)
                if self.on_progress is not None and pending != reported:
                    self.on_progress(pending)
                reported = pending
            method, path, body, headers = "GET", _build_path("releases", pending.id), None, None
            wait_s = POLL_WAIT_S


def _check_idempotency_key(key: str) -> None:
    check_text("idempotency_key", key)
    if not (key.isascii() and key.isprintable()):
        raise InvalidRequest(f"idempotency_key must be printable ASCII, got {key!r}")


def _build_path(*segments: str) -> str:
    for segment in segments:
        check_text(f"the name or id in /v1/{segments[0]}", segment)
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


def _decode_response(response: Response, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(response.body, type=response_type)
    except msgspec.DecodeError as error:
        raise UnsupportedFormat(f"unexpected HTTP {response.status} response: {error}") from None
