"""Indexes of a record, shared by the checks of the promises."""

import json
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from typing import NamedTuple

import msgspec

from benchmarks.native_site import SCHEMA_TEXT
from benchmarks.traffic import DATASET
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.request import Pooling, canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.pooled import PooledMechanism, read_mechanism
from tests.faults.record import (
    Action,
    Call,
    Catalogue,
    CoordinatorSample,
    Fault,
    Json,
    PooledDefinitions,
    Record,
    Request,
    SiteSample,
)
from tests.support.pooled import ANY_MECHANISM, get_requested_definition

StatisticIds = tuple[bytes, ...]


class _RawStatistic(msgspec.Struct):
    definition: msgspec.Raw


class _RawDocument(msgspec.Struct):
    statistics: list[_RawStatistic]


class Release(NamedTuple):
    """A published release, as first seen."""

    id: str
    document: Json
    statistic_ids: StatisticIds
    snapshots: dict[str, str]  # By site.
    first_seen_s: float
    definitions: tuple[bytes, ...] = ()


def get_requested_id(definition: bytes) -> bytes:
    return get_statistic_id(get_requested_definition(definition))


def get_cost(statistic: Json) -> Decimal:
    """Return the cost under a budget in rho."""
    if "rho" in statistic:
        return Decimal(statistic["rho"])
    return Decimal(statistic["epsilon"]) ** 2 / 2


def is_forbidden(policy: str, statistics: list[Json], analyst: str) -> bool:
    """`policy` is a key of `stewards.POLICY_CHANGES`. No request states a purpose."""
    kind, _, value = policy.partition("=")
    if kind == "forbid":
        return bool(re.search(rf"\b{value}\b", json.dumps(statistics)))
    if kind == "cap":
        return max(map(get_cost, statistics)) > Decimal(value)
    return analyst == value if kind == "block" else kind in ("pause", "purpose")


def is_rejected(call: Call) -> bool:
    return 400 <= call.status < 500


class History:
    def __init__(self, record: Record):
        self.record = record
        self.calls: list[Call] = sorted(record.select_events(Call), key=lambda call: call.end_s)
        self.faults: list[Fault] = sorted(record.select_events(Fault), key=lambda x: x.start_s)
        (self.catalogue,) = record.select_events(Catalogue)
        self.lineage = bytes.fromhex(next(iter(self.catalogue.rosters.values()))["lineage"])
        self.site_samples: dict[str, list[SiteSample]] = defaultdict(list)
        for sample in record.select_events(SiteSample):
            self.site_samples[sample.site].append(sample)
        self.actions: dict[tuple[str, str], list[Action]] = defaultdict(list)
        for action in record.select_events(Action):
            self.actions[action.kind, action.site].append(action)
        self.coordinator_samples: list[CoordinatorSample] = [
            sample
            for sample in record.select_events(CoordinatorSample)
            if not self.overlaps_action("repair", sample.start_s, sample.end_s)
        ]
        self.lost_keys = self._find_lost_keys()
        self.statistics: dict[bytes, Json] = {}  # The analyst's first spelling, by statistic id.
        self.request_ids = {
            request.number: self._index_request(request)
            for request in record.select_events(Request)
        }
        self.outputs = {item.number: item.output for item in record.select_events(Request)}
        # By requested id, and then by the id of the statistic with that mechanism.
        self.mechanisms: dict[bytes, dict[bytes, PooledMechanism]] = defaultdict(dict)
        for event in record.select_events(PooledDefinitions):
            for definition in event.definitions:
                mechanisms = self.mechanisms[get_requested_id(definition)]
                mechanisms[get_statistic_id(definition)] = read_mechanism(definition)
        self.posts: dict[StatisticIds, list[Call]] = defaultdict(list)
        self.calls_by_release: dict[str, list[Call]] = defaultdict(list)
        self.releases: dict[str, Release] = {}
        self.redirects = {x.release_id: x.fields["id"] for x in self.calls if x.status == 308}
        for call in self.calls:
            self._index_call(call)

    def get_posts(self, call: Call) -> list[Call]:
        """Return every POST of the statistics that `call` is about."""
        ids = [call.release_id]
        for release_id in ids:  # Grows by the ids that redirect to one of them.
            ids += [
                x for x, new_id in self.redirects.items() if new_id == release_id and x not in ids
            ]
        for other in (call, *(x for item in ids for x in self.calls_by_release.get(item, ()))):
            if other.method == "POST":
                return self.posts[self.request_ids[other.request_number]]
        return []

    def get_first_post_s(self, statistic_ids: StatisticIds) -> float:
        return min((call.start_s for call in self.posts[statistic_ids]), default=0.0)

    def get_draws(self, release: Release, site: str) -> dict[str, bytes]:
        """Return the statistic id of each draw of `release` at `site`, by draw id."""
        snapshot = release.snapshots[site]
        return {
            get_draw_id(self.lineage, snapshot, get_statistic_id(definition)).hex(): statistic_id
            for definition, statistic_id in zip(
                release.definitions, release.statistic_ids, strict=True
            )
        }

    def list_draws(self, snapshot: str, statistic_id: bytes) -> list[str]:
        """A pooled statistic has one draw per mechanism on a site's snapshot, and others one."""
        ids = self.mechanisms.get(statistic_id, [statistic_id])
        return [get_draw_id(self.lineage, snapshot, item).hex() for item in ids]

    def get_cost(self, statistic_ids) -> Decimal:
        return sum((get_cost(self.statistics[item]) for item in set(statistic_ids)), Decimal())

    def get_possible_values(self, kind: str, site: str, start_s: float, end_s: float) -> set[str]:
        """Return the values that actions of `kind` can have left in force during an interval."""
        values: set[str] = set()
        for action in self.actions[kind, site]:
            if action.is_confirmed and action.end_s <= start_s:
                values.clear()
            if action.start_s <= end_s:
                values.add(action.value)
        return values

    def get_actions(self, kind: str) -> list[Action]:
        return [x for key, actions in self.actions.items() if key[0] == kind for x in actions]

    def overlaps_action(self, kind: str, start_s: float, end_s: float) -> bool:
        return any(x.start_s <= end_s and start_s <= x.end_s for x in self.get_actions(kind))

    def get_interrupted_statistics(self, actions: list[Action]) -> set[bytes]:
        """Return the statistics of requests that can have been open during one of `actions`."""
        posts = (post for action in actions for post in self.iterate_interrupted_posts(action))
        return {x for post in posts for x in self.request_ids[post.request_number]}

    def iterate_interrupted_posts(self, action: Action) -> Iterator[Call]:
        for call in self.calls:
            if call.method == "POST" and call.start_s < action.end_s:
                outcomes = [call, *self.calls_by_release.get(call.release_id, ())]
                if not any(
                    x.status in (200, 409) and call.start_s <= x.start_s
                    for x in outcomes
                    if x.end_s < action.start_s
                ):
                    yield call

    def list_rolled_back_posts(self) -> list[Call]:
        """Return those that can have been open when the coordinator lost its latest entries."""
        return [
            post
            for loss, repair in zip(
                self.get_actions("lost_log"), self.get_actions("repair"), strict=False
            )
            for post in self.iterate_interrupted_posts(repair)
            if post.start_s < loss.end_s
        ]

    def get_possible_snapshots(self, post: Call, site: str, deadline_s: float) -> set[str]:
        """Return the snapshots of `site` on which `post` can have been admitted by `deadline_s`."""
        if post.snapshot is not None:
            return {
                release.snapshots[site]
                for release in self.releases.values()
                if release.document["snapshot"] == post.snapshot and site in release.snapshots
            }
        # Without an outcome in the response, the admission can apply after the call.
        end_s = deadline_s if post.status in (0, 503) else min(post.end_s, deadline_s)
        return self.get_possible_values("publish", site, post.start_s, end_s)

    def get_next_sample_index(self, site: str, time_s: float) -> int:
        """Return the index of the first sample that began after `time_s`, or of the last one."""
        samples = self.site_samples[site]
        return min(bisect_left(samples, time_s, key=lambda x: x.start_s), len(samples) - 1)

    def _find_lost_keys(self) -> set[tuple[str, str]]:
        """Return each analyst and idempotency key whose binding a rollback can have lost."""
        bound_keys, lost_keys = set(), set()
        for call in self.calls:
            key = (call.analyst, call.idempotency_key)
            if call.idempotency_key is None or key in bound_keys:
                continue
            if self.overlaps_action("lost_log", call.start_s, call.end_s):
                lost_keys.add(key)
            elif call.status == 200:
                bound_keys.add(key)
        return lost_keys

    def _index_request(self, request: Request) -> StatisticIds:
        fields = {"dataset": DATASET, "output": request.output, "statistics": request.statistics}
        decoded = decode_request(json.dumps(fields).encode())
        pooling = Pooling("rho", 1, ANY_MECHANISM, CURRENT_FORM_VERSION)
        canonical = canonicalize_request(decoded, _SCHEMA, pooling)
        statistic_ids = tuple(get_statistic_id(encode_statistic(item)) for item in canonical)
        for statistic_id, statistic in zip(statistic_ids, request.statistics, strict=True):
            self.statistics.setdefault(statistic_id, statistic)
        return statistic_ids

    def _index_call(self, call: Call) -> None:
        if call.method == "POST" and call.status != 401:
            self.posts[self.request_ids[call.request_number]].append(call)
        if call.release_id is not None:
            self.calls_by_release[call.release_id].append(call)
        if call.status == 200 and call.release_id not in self.releases:
            encoded = self.record.documents[call.document_digest]
            document = json.loads(encoded)
            raw_statistics = msgspec.json.decode(encoded, type=_RawDocument).statistics
            definitions = tuple(bytes(item.definition) for item in raw_statistics)
            self.releases[call.release_id] = Release(
                call.release_id,
                document,
                tuple(map(get_requested_id, definitions)),
                {site["name"]: site["snapshot"] for site in document["sites"]},
                call.end_s,
                definitions,
            )


_SCHEMA = parse_schema(SCHEMA_TEXT)
