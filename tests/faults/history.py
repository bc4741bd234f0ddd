"""Indexes of a record, shared by the checks of the promises."""

import json
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from functools import cache
from typing import NamedTuple

import msgspec

from benchmarks.traffic import DATASET
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.request import Pooling, canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.pooled import PooledMechanism, read_mechanism
from tests.faults.events import EVENT_SCHEMA_TEXT
from tests.faults.record import (
    Action,
    Call,
    Cancellation,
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
        return max(map(get_cost, statistics), default=0) > Decimal(value)
    return analyst == value if kind == "block" else kind in ("pause", "purpose")


def is_charged(call: Call) -> bool:
    """Return whether the response states that the release is decided, and has no document."""
    return call.fields.get("is_charged", False)


def is_rejected(call: Call) -> bool:
    return 400 <= call.status < 500 and not is_charged(call)


class History:
    def __init__(self, record: Record):
        self.record = record
        self.faults: list[Fault] = sorted(record.select_events(Fault), key=lambda x: x.start_s)
        # Until then, a version ran whose drop continued a decided release under another id.
        self.upgrade_s = max((x.end_s for x in self.faults if "upgrade" in x.kind), default=0.0)
        self.cancellations: list[Cancellation] = record.select_events(Cancellation)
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
        self.forgotten_releases: dict[str, Release] = {}  # See `_forget_document`.
        # By id, also if clients had only the totals: when it was lost, and whether it is pooled.
        self.forgotten_losses: dict[str, tuple[float, bool]] = {}
        self.pinnable_releases: dict[str, Release] = {}  # By network snapshot id: one that has it.
        self._first_seen_times_s: dict[str, float] = {}
        calls = sorted(record.select_events(Call), key=lambda call: call.end_s)
        # These rejections are documented, and have no effect.
        calls = [x for x in calls if not (self._is_suspended(x) or self._lacks_cohort(x))]
        calls = list(map(self._forget_document, calls))
        # Only a totals view can lack the digest: no read returned its release's document.
        self.unmatched_views = [x for x in calls if x.status == 200 and not x.document_digest]
        self.calls: list[Call] = [x for x in calls if x.status != 200 or x.document_digest]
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
        self.pinnable_releases |= {x.document["snapshot"]: x for x in self.releases.values()}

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

    def get_cancelled_post(self, cancellation: Cancellation) -> Call:
        key = f"cancelled-key-{cancellation.request_number}"
        posts = self.posts[self.request_ids[cancellation.request_number]]
        return next(post for post in posts if post.idempotency_key == key)

    def may_be_rolled_back(self, start_s: float, end_s: float) -> bool:
        """Return whether the interval overlaps a loss of the coordinator's log, or its repair."""
        return any(self.overlaps_action(kind, start_s, end_s) for kind in ("lost_log", "repair"))

    def _is_suspended(self, call: Call) -> bool:
        """Return whether it got 401 between a restore and the confirmation of its token."""
        return call.status == 401 and any(
            action.start_s < call.end_s and call.start_s < action.end_s
            for action in self.actions["suspension", call.analyst]
        )

    def _lacks_cohort(self, call: Call) -> bool:
        """Return whether it was rejected for a named cohort that a rollback can have lost."""
        return call.status == 404 and any(
            loss.start_s < save.end_s and save.start_s < loss.end_s and loss.start_s < call.end_s
            for save in self.actions.get(("cohort", call.saved_cohort), ())
            for loss in self.get_actions("lost_log")
        )

    def get_first_post_s(self, statistic_ids: StatisticIds) -> float:
        return min((call.start_s for call in self.posts[statistic_ids]), default=0.0)

    def get_site_inputs(self, release: Release) -> str:
        """Return the names, keys and snapshots of its sites, which a returning roster keeps."""
        members = self.catalogue.rosters[release.document["roster"]]["members"]
        return repr((members, release.snapshots))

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
        """`check_draws_are_sticky` reports a statistic that nobody requested."""
        statistics = filter(None, map(self.statistics.get, set(statistic_ids)))
        return sum(map(get_cost, statistics), Decimal())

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

    def list_drops_before_upgrade(self) -> list[Action]:
        return [drop for drop in self.get_actions("drop") if drop.start_s < self.upgrade_s]

    def overlaps_action(self, kind: str, start_s: float, end_s: float) -> bool:
        return any(x.start_s <= end_s and start_s <= x.end_s for x in self.get_actions(kind))

    def get_interrupted_statistics(self, actions: list[Action]) -> set[bytes]:
        """Return the statistics of requests that can have been open during one of `actions`."""
        posts = (post for action in actions for post in self.iterate_interrupted_posts(action))
        return {x for post in posts for x in self.request_ids[post.request_number]}

    def iterate_interrupted_posts(self, action: Action) -> Iterator[Call]:
        for call in self.calls:
            if call.method == "POST" and self.may_be_open(call, action.start_s, action.end_s):
                yield call

    def may_be_open(self, post: Call, start_s: float, end_s: float) -> bool:
        """Return whether the request of `post` can have awaited its document during an interval."""
        if post.start_s >= end_s or (is_rejected(post) and post.status != 409):
            return False
        return not any(
            x.status in (200, 409) and post.start_s <= x.start_s and x.end_s < start_s
            for x in (post, *self.calls_by_release.get(post.release_id, ()))
            if not is_charged(x)
        )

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
            pinned = self.pinnable_releases.get(post.snapshot)
            return {pinned.snapshots[site]} if pinned and site in pinned.snapshots else set()
        # Without an outcome in the response, the admission can apply after the call.
        end_s = deadline_s if post.status in (0, 503) else min(post.end_s, deadline_s)
        return self.get_possible_values("publish", site, post.start_s, end_s)

    def get_next_sample_index(self, site: str, time_s: float) -> int:
        """Return the index of the first sample that began after `time_s`, or of the last one."""
        samples = self.site_samples[site]
        return min(bisect_left(samples, time_s, key=lambda x: x.start_s), len(samples) - 1)

    def _forget_document(self, call: Call) -> Call:
        """Replace a document with a 202 if a member's and the coordinator's backups can lack it.

        Nobody then knows that it was published, so only another request publishes it again.
        """
        if call.status != 200:
            return call
        first_seen_s = self._first_seen_times_s.setdefault(call.release_id, call.end_s)
        losses = [
            loss
            for loss in self.get_actions("lost_time")
            if loss.start_s < first_seen_s and call.start_s < loss.end_s
        ]
        if not losses:
            return call
        release = self._decode_release(call)
        if not (losses := [loss for loss in losses if loss.site in release.snapshots]):
            return call
        self.pinnable_releases[release.document["snapshot"]] = release
        is_pooled = read_mechanism(release.definitions[0]) is not None
        self.forgotten_losses.setdefault(release.id, (min(x.end_s for x in losses), is_pooled))
        if call.document_digest is not None:
            self.forgotten_releases.setdefault(release.id, release)
        fields = {"document_digest": None, "totals_digest": None, "fields": {"id": call.release_id}}
        return msgspec.structs.replace(call, status=202, **fields)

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
        statistic_ids = _list_statistic_ids(json.dumps(fields).encode())
        for statistic_id, statistic in zip(statistic_ids, request.statistics, strict=True):
            self.statistics.setdefault(statistic_id, statistic)
        return statistic_ids

    def _index_call(self, call: Call) -> None:
        if call.method == "POST" and call.status != 401:
            self.posts[self.request_ids[call.request_number]].append(call)
        if call.release_id is not None:
            self.calls_by_release[call.release_id].append(call)
        if call.status == 200 and call.release_id not in self.releases:
            self.releases[call.release_id] = self._decode_release(call)

    def _decode_release(self, call: Call) -> Release:
        encoded = self.record.documents[call.document_digest or call.totals_digest]
        document = json.loads(encoded)
        raw_statistics = msgspec.json.decode(encoded, type=_RawDocument).statistics
        definitions = tuple(bytes(item.definition) for item in raw_statistics)
        return Release(
            call.release_id,
            document,
            tuple(map(get_requested_id, definitions)),
            {site["name"]: site["snapshot"] for site in document["sites"]},
            call.end_s,
            definitions,
        )


_SCHEMA = parse_schema(EVENT_SCHEMA_TEXT)  # An added table changes no identity.


@cache  # The checker's own tests index one record many times.
def _list_statistic_ids(body: bytes) -> StatisticIds:
    pooling = Pooling("rho", 1, ANY_MECHANISM, CURRENT_FORM_VERSION)
    canonical = canonicalize_request(decode_request(body), _SCHEMA, pooling)
    return tuple(get_statistic_id(encode_statistic(item)) for item in canonical)
