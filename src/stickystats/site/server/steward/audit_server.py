"""Serves the audit trail in bounded pages. Any replica answers, after a read barrier."""

from typing import TYPE_CHECKING

import msgspec

from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import Position
from stickystats.query.identity import get_draw_id
from stickystats.runtime.net.transport import Transport
from stickystats.site.server.methods import Offset, Request, register_method
from stickystats.site.state.machine import SiteMachine

if TYPE_CHECKING:  # A steward's command imports this module for its requests.
    from stickystats.site.server.replica import SiteReplica

# A page ends at whichever limit it reaches first, which bounds its time on the event loop.
PAGE_EVENT_COUNT = 256
PAGE_SIZE_BYTES = 256 << 10

StoredEvent = tuple[int, bytes, bytes]  # Sequence, chain hash, encoded event.


class AuditHead(msgspec.Struct, forbid_unknown_fields=True):
    sequence: int
    chain_hash: bytes
    charged: dict[str, str]  # By dataset, as of `sequence`.
    # The latest position that this site signed and the coordinator holds. Only a leader knows it.
    coordinator_position: Position | None
    pending_count: int = 0  # Attempts that are prepared and have no outcome.


class GetAuditHead(Request[AuditHead], frozen=True):
    allows_divergence: bool = False  # For a verification, which examines a diverged replica too.


class ReadAudit(Request[list[StoredEvent]], frozen=True):
    """Return a page of events from sequence `start` on; it is empty only at the end."""

    start: Offset
    allows_divergence: bool = False


class ReadReleasedValues(Request[list[bytes | None]], frozen=True):
    """Return the noisy values of each statistic as little-endian int64, if its draw is charged."""

    dataset: str
    snapshot: str
    statistic_ids: tuple[bytes, ...]


class AuditServer:
    def __init__(self, replica: "SiteReplica") -> None:
        self._replica = replica

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, GetAuditHead, self._get_head)
        register_method(transport, ReadAudit, self._read_page)
        register_method(transport, ReadReleasedValues, self._read_values)

    async def _read_machine(self, allows_divergence: bool = False) -> SiteMachine:
        if not (allows_divergence and self._replica.is_suspended):
            await self._replica.wait_for_read_index()
        return self._replica.machine

    async def _get_head(self, request: GetAuditHead) -> AuditHead:
        machine = await self._read_machine(request.allows_divergence)
        state, reporter = machine.state, self._replica.wake_participant().reporter
        acknowledgement = None if reporter is None else reporter.acknowledgement
        position = None if acknowledgement is None else acknowledgement.position
        if position is not None and (
            position.sequence <= state.restored_sequence or not machine.audit.is_authentic(position)
        ):
            position = None
        charged = {name: format_amount(item.charged) for name, item in state.datasets.items()}
        pending_count = sum(
            attempt.state == "prepared"
            for dataset in state.datasets.values()
            for attempt in dataset.attempts.values()
        )
        return AuditHead(state.sequence, state.chain_hash, charged, position, pending_count)

    async def _read_page(self, request: ReadAudit) -> list[StoredEvent]:
        page, size_bytes = [], 0
        machine = await self._read_machine(request.allows_divergence)
        for event in machine.audit.scan(request.start):
            page.append(event)
            size_bytes += len(event[2])
            if len(page) >= PAGE_EVENT_COUNT or size_bytes >= PAGE_SIZE_BYTES:
                break
        return page

    async def _read_values(self, request: ReadReleasedValues) -> list[bytes | None]:
        machine = await self._read_machine()
        ledger, dataset = machine.ledger, machine.administration.get_dataset(request.dataset)
        values = []
        for statistic_id in request.statistic_ids:
            draw_id = get_draw_id(dataset.lineage, request.snapshot, statistic_id)
            draw = ledger.get_draw(draw_id)
            is_released = draw is not None and draw.state == "charged" and draw.values_key
            values.append(ledger.read_values([draw_id]) if is_released else None)
        return values
