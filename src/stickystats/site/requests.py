"""Validation of a coordinator's prepare call. Nothing in it is taken on trust."""

from collections.abc import Callable
from functools import lru_cache

from msgspec.structs import replace

from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import DECODE_ERRORS, Prepare, Refusal, decode_network_snapshot
from stickystats.protocol.roster import Roster
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import (
    get_draw_id,
    get_network_snapshot_id,
    get_release_id,
    get_statistic_id,
)
from stickystats.query.limits import MAX_CELLS, MAX_REQUEST_DEFINITION_BYTES, MAX_STATISTICS
from stickystats.query.schema import decode_schema
from stickystats.query.statistic import Statistic, check_statistic, decode_statistic, get_columns
from stickystats.site.commands import PrepareAttempt, RequestedDraw
from stickystats.site.policy import UNPINNED_ROSTER_REFUSAL
from stickystats.site.state import Dataset

MAX_DETAIL_LENGTH = 1000

_decode_schema = lru_cache(maxsize=16)(decode_schema)


class RequestValidator:
    def __init__(self, site_name: str, get_roster: Callable[[bytes], Roster]) -> None:
        self._site_name = site_name
        self._get_roster = get_roster
        self._decode_network_snapshot = lru_cache(maxsize=16)(decode_network_snapshot)
        self._resolve_snapshot = lru_cache(maxsize=16)(self._resolve_uncached_snapshot)

    def create_entry(
        self, dataset: Dataset, call: Prepare, time_ms: int
    ) -> tuple[PrepareAttempt, list[Statistic]]:
        """Return the log entry for `call`, without values, and the statistic of each draw."""
        entry = PrepareAttempt(
            time_ms,
            call.dataset,
            call.attempt,
            call.floor,
            call.release_id,
            call.analyst,
            call.purpose,
            call.supersedes,
        )
        try:
            roster_id = self._decode_network_snapshot(call.network_snapshot).roster_id
            if roster_id not in dataset.roster_versions:
                return replace(entry, refusal=UNPINNED_ROSTER_REFUSAL), []
            network_snapshot_id, snapshot = self._resolve_snapshot(call.network_snapshot)
            statistic_ids = [get_statistic_id(definition) for definition in call.definitions]
            statistics = _decode_statistics(dataset, snapshot, call.definitions)
            if get_release_id(network_snapshot_id, statistic_ids) != call.release_id:
                raise InvalidRequest("the release id does not match the request")
            draws = tuple(
                _describe_draw(dataset, snapshot, *item)
                for item in zip(statistic_ids, call.definitions, statistics, strict=True)
            )
        except (InvalidRequest, *DECODE_ERRORS) as error:
            detail = str(error)[:MAX_DETAIL_LENGTH]
            return replace(entry, refusal=Refusal("site_policy", detail)), []
        return replace(entry, roster_id=roster_id, snapshot=snapshot, draws=draws), statistics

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


def _decode_statistics(
    dataset: Dataset, snapshot: str, definitions: tuple[bytes, ...]
) -> list[Statistic]:
    if snapshot not in dataset.snapshots:
        raise InvalidRequest(f"this site has no snapshot {snapshot!r}")
    schema_version = dataset.snapshots[snapshot].schema_version
    if not 1 <= schema_version <= len(dataset.schemas):
        raise InvalidRequest(f"the steward has not approved schema version {schema_version}")
    if not 1 <= len(definitions) <= MAX_STATISTICS:
        raise InvalidRequest(f"a release has 1 to {MAX_STATISTICS} statistics")
    if sum(map(len, definitions)) > MAX_REQUEST_DEFINITION_BYTES:
        raise InvalidRequest(f"definitions exceed {MAX_REQUEST_DEFINITION_BYTES} bytes in all")
    statistics = [decode_statistic(definition) for definition in definitions]
    if sum(statistic.cell_count for statistic in statistics) > MAX_CELLS:
        raise InvalidRequest(f"a release has at most {MAX_CELLS} cells")
    schema = _decode_schema(dataset.schemas[schema_version - 1])
    for statistic in statistics:
        check_statistic(statistic, schema)
    return statistics


def _describe_draw(
    dataset: Dataset, snapshot: str, statistic_id: bytes, definition: bytes, statistic: Statistic
) -> RequestedDraw:
    cost = statistic.cost.convert(dataset.unit)
    if cost is None:
        raise InvalidRequest("a budget in epsilon does not accept rho")
    return RequestedDraw(
        get_draw_id(dataset.lineage, snapshot, statistic_id),
        definition,
        format_amount(cost),
        tuple(sorted(get_columns(statistic))),
    )
