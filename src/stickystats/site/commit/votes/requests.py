"""Validation of a coordinator's prepare call. Nothing in it is taken on trust."""

from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from hashlib import sha256

from stickystats.privacy.amounts import Cost, Unit, format_amount
from stickystats.protocol.messages import (
    DECODE_ERRORS,
    REPLACED_ROSTER_REFUSAL,
    Prepare,
    Refusal,
    ReleaseRequest,
    decode_network_snapshot,
    get_restricted_ids,
)
from stickystats.protocol.policy import check_missing_inputs
from stickystats.protocol.roster import Roster
from stickystats.protocol.schema_transfer import get_schema_digest
from stickystats.protocol.times import MILLISECONDS_PER_DAY
from stickystats.query.canonical.form_version import (
    ORIGINAL_FORM_VERSION,
    get_form_version,
    has_event_restrictions,
)
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events.reads import Reads
from stickystats.query.identity import (
    get_draw_ids,
    get_network_snapshot_id,
    get_release_id,
    get_statistic_id,
)
from stickystats.query.schema.model import decode_cached_schema, decode_schema
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import Statistic, find_reads
from stickystats.query.statistics.pooled import check_mechanisms
from stickystats.query.statistics.validation import DefinitionValidator, ValidStatistic
from stickystats.site.commit.votes.checks import CheckRunner
from stickystats.site.commit.votes.restrictions import check_restricted_ids
from stickystats.site.state.commands import PrepareAttempt, RequestedDraw
from stickystats.site.state.model import Dataset
from stickystats.site.state.policy import UNPINNED_ROSTER_REFUSAL
from stickystats.site.state.spending import MAX_CLOCK_SKEW_MS

MAX_DETAIL_LENGTH = 1000
MAX_INLINE_GRAPH_BYTES = 128 << 10  # About 20 ms. A release with events has a prepare to itself.


class RequestValidator:
    def __init__(
        self,
        site_name: str,
        get_roster: Callable[[bytes], Roster],
        checks: CheckRunner | None = None,
    ) -> None:
        self._site_name = site_name
        self._get_roster = get_roster
        self._decode_network_snapshot = lru_cache(maxsize=16)(decode_network_snapshot)
        self._resolve_snapshot = lru_cache(maxsize=16)(self._resolve_uncached_snapshot)
        self._checks = checks or CheckRunner()

    def create_entry(
        self, dataset: Dataset, call: Prepare, request: ReleaseRequest, time_ms: int
    ) -> tuple[PrepareAttempt, list[Statistic]]:
        """Return the log entry for `request`, without values, and the statistic of each draw."""
        header = (time_ms, call.dataset, request.attempt, call.floor, request.release_id)
        requester = (request.analyst, request.purpose)
        try:
            network = self._decode_network_snapshot(request.network_snapshot)
            roster_id = network.roster_id
            if roster_id not in dataset.roster_versions:
                refusal = self._get_roster_refusal(roster_id)
                return PrepareAttempt(*header, *requester, refusal=refusal), []
            network_snapshot_id, snapshot = self._resolve_snapshot(request.network_snapshot)
            results = get_validator(dataset, snapshot).validate_release(request.definitions)
            _check_schema(dataset, snapshot, call, request)
            mechanisms = [result.statistic.pooled for result in results]
            check_mechanisms(mechanisms, network_snapshot_id, len(network.snapshots))
            statistic_ids = list(map(get_statistic_id, request.definitions))
            if get_release_id(network_snapshot_id, statistic_ids) != request.release_id:
                raise InvalidRequest("the release id does not match the request")
            if restricted_ids := get_restricted_ids(request.restrictions, self._site_name):
                self._check_restrictions(dataset, snapshot, request, results, restricted_ids)
            draw_ids = get_draw_ids(dataset.lineage, snapshot, restricted_ids or statistic_ids)
            reads = self._find_event_reads(dataset, snapshot, request, results)
            draws, statistics = [], []
            cost, charge = None, ""
            for draw_id, definition, result in zip(
                draw_ids, request.definitions, results, strict=True
            ):
                statistics.append(statistic := result.statistic)
                if statistic.cost is not cost:
                    cost, charge = statistic.cost, _format_charge(statistic.cost, dataset.unit)
                columns = tuple(sorted(result.columns.union(*reads) if reads else result.columns))
                draws.append(RequestedDraw(draw_id, definition, charge, columns))
        except (InvalidRequest, *DECODE_ERRORS) as error:
            return PrepareAttempt(*header, *requester, refusal=create_refusal(error)), []
        missing_inputs = dataset.snapshots[snapshot].missing_inputs
        if table_refusal := check_missing_inputs(
            snapshot, missing_inputs, [reads] if reads else draws
        ):
            return PrepareAttempt(*header, *requester, refusal=table_refusal), []
        fields = (*header, *requester, roster_id, snapshot, tuple(draws))
        is_clock_behind = call.time_ms - time_ms > MAX_CLOCK_SKEW_MS
        day = call.time_ms // MILLISECONDS_PER_DAY if is_clock_behind else 0
        entry = PrepareAttempt(*fields, restricted_ids=restricted_ids, coordinator_day=day)
        return entry, statistics

    def find_snapshot(self, encoded_network: bytes) -> str:
        """Return this site's snapshot id in `encoded_network`, or "" if that is invalid."""
        try:
            return self._resolve_snapshot(encoded_network)[1]
        except (ValueError, *DECODE_ERRORS):
            return ""

    def _find_event_reads(
        self,
        dataset: Dataset,
        snapshot: str,
        request: ReleaseRequest,
        results: list[ValidStatistic],
    ) -> Reads | None:
        """Return what all of the request's statistics read, unless none has events."""
        statistics = [result.statistic for result in results]
        if not (graphs := {item.events.graph for item in statistics if item.events}):
            return None
        if sum(map(len, graphs)) <= MAX_INLINE_GRAPH_BYTES:
            return find_reads(statistics, get_validator(dataset, snapshot).schema)
        schema = get_snapshot_schema(dataset, snapshot)
        check = partial(_find_large_reads, schema, request.definitions)
        result = self._checks.run_check(check, get_schema_digest(schema), request, statistics)
        if isinstance(result, Refusal):
            raise InvalidRequest(result.detail)
        return result

    def _check_restrictions(
        self,
        dataset: Dataset,
        snapshot: str,
        request: ReleaseRequest,
        results: list[ValidStatistic],
        restricted_ids: tuple[bytes, ...],
    ) -> None:
        if get_form_version(dataset.lineage) == ORIGINAL_FORM_VERSION:
            raise InvalidRequest("a dataset from before version 0.6.0 accepts no restriction")
        if len(restricted_ids) != len(request.definitions):
            raise InvalidRequest("a restriction must have one statistic id per definition")
        schema = get_snapshot_schema(dataset, snapshot)
        pairs = [
            (definition, restricted_id)
            for definition, restricted_id in zip(request.definitions, restricted_ids, strict=True)
            if restricted_id != get_statistic_id(definition)
        ]
        check = partial(
            check_restricted_ids, schema, pairs, has_event_restrictions(dataset.lineage)
        )
        digest = sha256(get_schema_digest(schema) + b"".join(restricted_ids)).digest()
        statistics = [result.statistic for result in results]
        if refusal := self._checks.run_check(check, digest, request, statistics):
            raise InvalidRequest(refusal.detail)

    def _get_roster_refusal(self, unpinned_roster_id: bytes) -> Refusal:
        try:
            self._get_roster(unpinned_roster_id)
        except ValueError:
            return UNPINNED_ROSTER_REFUSAL
        return REPLACED_ROSTER_REFUSAL

    def _resolve_uncached_snapshot(self, encoded: bytes) -> tuple[bytes, str]:
        """Return the network snapshot id and this site's snapshot id."""
        network = self._decode_network_snapshot(encoded)
        roster = self._get_roster(network.roster_id)
        names = [member.name for member in roster.members]
        if len(network.snapshots) != len(names):
            raise InvalidRequest(
                f"the request names {len(network.snapshots)} snapshots for {len(names)} sites"
            )
        return (
            get_network_snapshot_id(network.roster_id, roster.lineage, network.snapshots),
            network.snapshots[names.index(self._site_name)],
        )


def _find_large_reads(
    schema: bytes, definitions: Sequence[bytes], is_inline: bool
) -> Reads | Refusal:
    if is_inline:
        raise TooLarge("the event forms exceed MAX_INLINE_GRAPH_BYTES")
    try:
        return find_reads(list(map(decode_statistic, definitions)), decode_cached_schema(schema))
    except InvalidRequest as error:
        return create_refusal(error)


def create_refusal(error: BaseException) -> Refusal:
    return Refusal("site_policy", str(error)[:MAX_DETAIL_LENGTH])


def select_vocabularies(
    dataset: Dataset, call: Prepare, request: ReleaseRequest
) -> tuple[str | None, ...]:
    """Return the digest that the request's schema version pins, if the steward has approved it.

    Otherwise, as for a restored release, return every approved one, latest first. Each gives a code
    set the same digest, or a refusal.
    """
    schemas = [
        schema
        for schema in dataset.schemas
        if call.schema_versions.get(get_schema_digest(schema)) == request.schema_version
    ]
    candidates = map(decode_cached_schema, reversed(schemas[-1:] or dataset.schemas))
    return tuple(dict.fromkeys(schema.vocabulary for schema in candidates))


def get_validator(dataset: Dataset, snapshot: str) -> DefinitionValidator:
    return _create_validator(get_snapshot_schema(dataset, snapshot))


def get_snapshot_schema(dataset: Dataset, snapshot: str) -> bytes:
    """Return the schema version that `snapshot` is bound to."""
    if snapshot not in dataset.snapshots:
        raise InvalidRequest(f"this site has no snapshot {snapshot!r}")
    schema_version = dataset.snapshots[snapshot].schema_version
    if not 1 <= schema_version <= len(dataset.schemas):
        raise InvalidRequest(f"the steward has not approved schema version {schema_version}")
    return dataset.schemas[schema_version - 1]


def _check_schema(dataset: Dataset, snapshot: str, call: Prepare, request: ReleaseRequest) -> None:
    """Under a schema that lacks some of the snapshot's values, a negation would omit those rows."""
    digest = get_schema_digest(get_snapshot_schema(dataset, snapshot))
    version = call.schema_versions.get(digest)
    if request.schema_version and (version is None or version > request.schema_version):
        raise InvalidRequest(
            f"the request's schema version {request.schema_version} may lack values of snapshot "
            f"{snapshot!r}, since the coordinator was rolled back; the steward must run "
            "`cluster reconcile --repair`, and if this persists, publish under a new snapshot id"
        )


@lru_cache(maxsize=16)
def _create_validator(encoded_schema: bytes) -> DefinitionValidator:
    return DefinitionValidator(decode_schema(encoded_schema))


@lru_cache(maxsize=256)
def _format_charge(cost: Cost, budget_unit: Unit) -> str:
    amount = cost.convert(budget_unit)
    if amount is None:
        raise InvalidRequest("a budget in epsilon does not accept rho")
    return format_amount(amount)
