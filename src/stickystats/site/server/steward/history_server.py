"""Relays a steward's history queries to the coordinator, over the site leader's connections."""

import asyncio
import secrets
from typing import TYPE_CHECKING

import msgspec

from stickystats.privacy.amounts import Unit, format_amount
from stickystats.protocol.messages import (
    DatasetView,
    HistoryPage,
    HistoryQuery,
    Position,
    Section,
    SiteEvent,
)
from stickystats.runtime.net.rpc import NotLeader
from stickystats.runtime.net.transport import Transport
from stickystats.site.server.methods import Request, register_method
from stickystats.site.server.steward.restore_problems import list_restore_problems

if TYPE_CHECKING:  # A steward's command imports this module for its requests.
    from stickystats.site.server.replica import SiteReplica

QUERY_TIMEOUT_S = 1.5
ROLLBACK_MESSAGE = (
    "the site's ledger was rolled back, so it serves no release until `stickystats site restore`"
)


class LocalState(msgspec.Struct, forbid_unknown_fields=True):
    """`missing_position` is the latest position that the site signed and its ledger lacks."""

    missing_position: Position | None
    views: dict[str, DatasetView]
    schemas: dict[str, tuple[bytes, ...]]
    units: dict[str, Unit]
    charged: dict[str, str]
    problems: list[str]  # What a restore has left for the steward to do.
    unaccounted_datasets: list[str]
    # By dataset: the snapshots on which an unfinished release may have been saved, and lost.
    awaited_snapshots: dict[str, list[str]] = {}
    is_ledger_unchecked: bool = False  # From a reboot or restore until the coordinator answers.
    catalogue_cursor: tuple[bytes, int] = (b"", 0)  # As in `SiteState`.


class GetLocalState(Request[LocalState], frozen=True):
    coordinator_position: Position | None = None


class GetEvent(Request[SiteEvent], frozen=True):
    """Return the site's latest event, as it is reported to the coordinator."""


class CheckPositions(Request[list[Position]], frozen=True):
    """Return those of `positions` that a rollback lost. Any past the last restore stop the site."""

    positions: list[Position]


class FindCharges(Request[dict[bytes, str]], frozen=True):
    """Return the cost of each of `draw_ids` that is charged."""

    draw_ids: list[bytes]


class FindCommits(Request[list[bytes]], frozen=True):
    """Return those of `release_ids` that the audit trail has a commit or a restore of."""

    release_ids: list[bytes]


class ReadHistory(Request[HistoryPage], frozen=True):
    section: Section
    cursor: int = 0
    omits_definitions: bool = False

    def create_query(self, query_id: int) -> HistoryQuery:
        return HistoryQuery(query_id, self.section, self.cursor, False, self.omits_definitions)


class HistoryServer:
    def __init__(self, replica: "SiteReplica") -> None:
        self._replica = replica

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, GetLocalState, self._get_local_state)
        register_method(transport, ReadHistory, self._read_history)
        register_method(transport, FindCharges, self._find_charges)
        register_method(transport, FindCommits, self._find_commits)
        register_method(transport, GetEvent, self._get_event)
        register_method(transport, CheckPositions, self._check_positions)

    async def _get_event(self, _: GetEvent) -> SiteEvent:
        return (await self._replica.read_machine()).create_event()

    async def _find_charges(self, request: FindCharges) -> dict[bytes, str]:
        get_draw = (await self._replica.read_machine()).ledger.get_draw
        draws = zip(request.draw_ids, map(get_draw, request.draw_ids), strict=True)
        return {key: draw.cost for key, draw in draws if draw and draw.state == "charged"}

    async def _find_commits(self, request: FindCommits) -> list[bytes]:
        find_commit = (await self._replica.read_machine()).ledger.find_commit
        return list(filter(find_commit, request.release_ids))

    async def _check_positions(self, request: CheckPositions) -> list[Position]:
        machine = await self._replica.read_machine()
        participant = self._replica.wake_participant()
        missing = [item for item in request.positions if not participant.check_position(item)]
        known = machine.state.missing_position
        if any(known is None or known.sequence < item.sequence for item in missing):
            raise NotLeader("the site has not logged its rollback yet")  # The client retries.
        return list(filter(machine.audit.is_lost, request.positions))

    async def _get_local_state(self, request: GetLocalState) -> LocalState:
        machine = await self._replica.read_machine()
        positions = [machine.state.missing_position, request.coordinator_position]
        missing = [item for item in positions if item and machine.audit.is_missing(item)]
        state, reporter = machine.state, self._replica.wake_participant().reporter
        datasets = state.datasets
        is_acknowledged = reporter is not None and reporter.has_checked_position(machine)
        floors = reporter.acknowledgement.floors if reporter and reporter.acknowledgement else {}
        return LocalState(
            max(missing, key=lambda position: position.sequence, default=None),
            machine.get_views(),
            {name: dataset.schemas for name, dataset in datasets.items()},
            {name: dataset.unit for name, dataset in datasets.items()},
            {name: format_amount(dataset.charged) for name, dataset in datasets.items()},
            list(list_restore_problems(machine.state)),
            [name for name, dataset in datasets.items() if dataset.has_unaccounted_time],
            {
                name: item.list_awaited_snapshots(floors.get(name, 0))
                for name, item in datasets.items()
            },
            (state.is_cold_start_unchecked or state.is_restore_unchecked) and not is_acknowledged,
            (b"", 0) if state.has_lost_time else state.catalogue_cursor,
        )

    async def _read_history(self, request: ReadHistory) -> HistoryPage:
        if not self._replica.is_leader:
            raise NotLeader
        query = request.create_query(secrets.randbits(62))
        pages: asyncio.Queue[HistoryPage] = asyncio.Queue(maxsize=1)
        cancel = self._replica.wake_participant().query_history(query, pages.put_nowait)
        try:
            return await asyncio.wait_for(pages.get(), QUERY_TIMEOUT_S)
        except TimeoutError:
            # The client retries after `NotLeader`, which also covers a coordinator election.
            raise NotLeader(f"the coordinator did not answer in {QUERY_TIMEOUT_S:g} s") from None
        finally:
            cancel()
