"""The leader's test of each site's status. A report counts only with a valid signature."""

from collections.abc import Callable

from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.recovery.machine import RecoveryMachine
from stickystats.coordinator.state.commands import AnyEntry, ConfirmSite, StartEpoch
from stickystats.coordinator.state.registry.revocations import select_lost_ids
from stickystats.protocol.messages import (
    Cancellation,
    LogPosition,
    Status,
    encode,
    list_later_cancellations,
)


class SiteChecks:
    def __init__(
        self, machine: RecoveryMachine, signer: Signer, propose: Callable[[AnyEntry], None]
    ) -> None:
        self._state = machine.state
        self._positions = machine.positions
        self._signer = signer
        self._propose = propose
        self._position = signer.sign_position(machine.positions.get_position())

    def get_signed_position(self) -> LogPosition:
        if self._position.sequence != self._state.log_sequence:
            self._position = self._signer.sign_position(self._positions.get_position())
        return self._position

    def check_position(self, link: Link, status: Status, now_ms: float) -> bool:
        """Return whether `status` may be acknowledged, which overwrites the site's position."""
        position = status.log_position
        if (
            position is not None
            and self._positions.reveals_rollback(position)
            and self._signer.is_position_authentic(position)
        ):
            if link.take_log_credit(0, now_ms):
                self._propose(StartEpoch(position))
            return False
        link.tested_position = position
        return True

    def get_replaced_position(self, link: Link) -> LogPosition | None:
        position = link.tested_position
        return position if position and position.fence_id != self._state.fence_id else None

    def is_sequence_logged(self, link: Link, log_sequence: int) -> bool:
        """Return whether the site has that position, and every cancellation before it."""
        if link.fence_id != self._state.fence_id or link.log_sequence < log_sequence:
            return False
        return all(item.log_sequence >= log_sequence for item in self._list_unlogged(link))

    def sign_unlogged_cancellations(self, link: Link) -> tuple[Cancellation, ...]:
        """Return none before the site's repair, because they could evict the lost ones there."""
        state, unlogged = self._state, self._list_unlogged(link)
        if not unlogged:
            return ()
        if state.needs_report(link.name) or state.needs_repair(link.name):
            return ()
        return tuple(map(self._signer.sign_cancellation, unlogged))

    def _list_unlogged(self, link: Link) -> list[Cancellation]:
        if not self._state.cancellations:
            return []
        datasets, last_ids = self._state.sites[link.name].datasets, link.last_cancellation_ids
        return list_later_cancellations(self._state.cancellations, datasets, last_ids)

    def confirm_site(self, link: Link, status: Status, now_ms: float) -> None:
        """Log the report that a cold start or an epoch awaits, once the site is fenced."""
        state, position = self._state, status.log_position
        if not status.is_report or position is None or position.fence_id != state.fence_id:
            return
        has_view = status.is_position_checked and link.name in state.outdated_sites
        if not has_view and not state.may_reveal_rollback(link.name):
            return
        reported_ids = status.lost_revocation_ids
        lost_ids = select_lost_ids(state, reported_ids) if reported_ids else ()
        event_number = status.event_number if has_view else None
        entry = ConfirmSite(state.fence_id, link.name, lost_ids, event_number)
        if link.take_log_credit(len(encode(entry)), now_ms):
            self._propose(entry)
