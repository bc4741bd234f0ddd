"""A site leader's status and events, and the coordinator's acknowledgements of them."""

import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from stickystats.consensus.interface import Group
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import (
    MAX_BATCH_ATTEMPTS,
    Acknowledgement,
    BlockReason,
    Cancellation,
    DatasetOffer,
    Status,
    UnresolvedAttempt,
    get_last_cancellation_ids,
)
from stickystats.site.commit.limits import needs_sparse_floor
from stickystats.site.commit.schema_fetcher import SchemaFetcher
from stickystats.site.state.commands import RecordLogPosition, SaveCancellations
from stickystats.site.state.machine import SiteMachine
from stickystats.versions import PACKAGE_VERSION

STATUS_INTERVAL_MS = 1000.0
# Used until the coordinator has acknowledged this leader and its latest event.
PENDING_STATUS_INTERVAL_MS = 200.0


class Reporter:
    """Lives for one term of leadership."""

    def __init__(self, group: Group, leader_nonce: bytes) -> None:
        self._group = group
        self._term = group.term
        self.leader_nonce = leader_nonce
        self._event_waiters: list[tuple[int, Callable[[], None]]] = []
        self._offer_version = 0
        self._incomplete_offers: dict[str, DatasetOffer] | None = None
        self._lost_revocation_ids: tuple[bytes, ...] = ()
        self._proposed_entry: RecordLogPosition | None = None
        self._proposed_cancellations: tuple[Cancellation, ...] = ()
        self._questions: tuple[UnresolvedAttempt, ...] = ()  # Of the latest status.
        self.question_floors: dict[str, int] = {}  # By dataset. Like `Dataset.question_floor`.
        self.schema_fetcher = SchemaFetcher()
        self.offers: dict[str, DatasetOffer] | None = None  # `None` while their schemas arrive.
        self.acknowledgement: Acknowledgement | None = None
        self.deadline_ms = -math.inf

    def request_status(self) -> None:
        self.deadline_ms = -math.inf

    def request_offers(self) -> None:
        """A coordinator that was rolled back can reach the same version with other offers."""
        self._offer_version = 0
        self.request_status()

    def wait_for_event(self, event_number: int, callback: Callable[[], None]) -> None:
        self._event_waiters.append((event_number, callback))
        self.request_status()

    def has_checked_position(self, machine: SiteMachine) -> bool:
        """Return whether the coordinator has answered this leader, and has shown no rollback."""
        if self.acknowledgement is None or not machine.is_serving:
            return False
        position = self.acknowledgement.position
        return position is None or not machine.audit.is_missing(position)

    def create_status(
        self, machine: SiteMachine, now_ms: float, blocked_datasets: Mapping[str, BlockReason] = {}
    ) -> Status:
        state, acknowledgement = machine.state, self.acknowledgement
        is_pending = acknowledgement is None or acknowledgement.event_number < state.event_number
        # An event waits for the rollback check. Otherwise a rolled-back site whose new chain has
        # grown longer than the lost one would overwrite the evidence at the coordinator.
        is_checked = self.has_checked_position(machine)
        event = machine.create_event() if is_pending and is_checked else None
        is_routine = not (is_pending or self._event_waiters or self.deadline_ms == -math.inf)
        self.deadline_ms = now_ms + (
            PENDING_STATUS_INTERVAL_MS if is_pending else STATUS_INTERVAL_MS
        )
        self._questions = self._list_questions(machine)
        charged = {name: format_amount(item.charged) for name, item in state.datasets.items()}
        last_attempt = max((item.get_last_attempt() for item in state.datasets.values()), default=0)
        return Status(
            self._term,
            machine.is_serving,
            self._offer_version,
            event,
            charged,
            last_attempt,
            is_routine,
            self.leader_nonce,
            state.event_number,
            schema_range=self.schema_fetcher.get_next_range(),
            lost_revocation_ids=self._lost_revocation_ids,
            drifted_datasets=tuple(name for name, it in state.datasets.items() if it.drifted_hosts),
            needs_sparse_floor=any(map(needs_sparse_floor, state.datasets.values())),
            rollback_id=state.coordinator_rollback_id,
            is_position_checked=is_checked,
            log_position=state.log_position,
            is_report=self._has_report(machine),
            unresolved_attempts=self._questions,
            protocol_version=self._group.protocol_version,
            package_version=PACKAGE_VERSION,
            blocked_datasets=dict(blocked_datasets),
            last_cancellation_ids=get_last_cancellation_ids(state.cancellations),
        )

    def receive(
        self, machine: SiteMachine, acknowledgement: Acknowledgement, now_ms: float
    ) -> None:
        previous = self.acknowledgement
        if previous is None or acknowledgement.event_number < previous.event_number:
            self.request_status()
        elif self.deadline_ms > now_ms + PENDING_STATUS_INTERVAL_MS:
            self.deadline_ms = now_ms + acknowledgement.status_delay_ms
        self.acknowledgement = acknowledgement
        self._receive_offers(machine, acknowledgement)
        self.notify_waiters(machine)

    def _get_acknowledged_event_number(self, machine: SiteMachine) -> int:
        if (acknowledgement := self.acknowledgement) is None:
            return 0
        position = acknowledgement.position
        if position is not None and machine.audit.is_missing(position):
            return 0  # `event_number` then counts events of the lost chain.
        if acknowledgement.event_number <= machine.state.restored_sequence:
            return 0  # It still does, until the coordinator has logged the restore.
        return min(acknowledgement.event_number, machine.state.event_number)

    def take_position_entry(self, machine: SiteMachine, time_ms: int) -> RecordLogPosition | None:
        """Return what the site's log lacks of the latest acknowledgement, once."""
        assert self.acknowledgement is not None
        position, state = self.acknowledgement.log_position, machine.state
        number = self._get_acknowledged_event_number(machine)
        entry = RecordLogPosition(
            0,
            position,
            self.acknowledgement.replaced_position,
            number,
            (self.acknowledgement.rollback_id, self.acknowledgement.catalogue_size),
        )
        is_new = state.is_new_position(position) or number > state.confirmed_event_number
        if not is_new or entry == self._proposed_entry:
            return None
        self._proposed_entry = entry
        return replace(entry, time_ms=time_ms)

    def take_cancellation_entry(self, time_ms: int) -> SaveCancellations | None:
        """Return the cancellations of the latest acknowledgement, once."""
        assert self.acknowledgement is not None
        received = self.acknowledgement.cancellations
        proposed, self._proposed_cancellations = self._proposed_cancellations, received
        return SaveCancellations(time_ms, received) if received not in ((), proposed) else None

    def send_new_questions(self, machine: SiteMachine) -> None:
        """Request a status if the latest one lacks an unresolved attempt."""
        if not set(self._list_questions(machine)).issubset(self._questions):
            self.request_status()

    def _list_questions(self, machine: SiteMachine) -> tuple[UnresolvedAttempt, ...]:
        if self.acknowledgement is None or not machine.is_serving:
            return ()
        floors, questions = self.acknowledgement.floors, []
        for name, dataset in machine.state.datasets.items():
            floor = max(floors.get(name, 0), self.question_floors.get(name, 0))
            # A closed gate leaves a dataset's questions open, which must not keep out the others'.
            max_count = max(1, MAX_BATCH_ATTEMPTS // len(machine.state.datasets))
            questions += [
                UnresolvedAttempt(name, number, dataset.attempts[number].release_id)
                for number in sorted(dataset.list_unresolved_attempts(floor))[:max_count]
            ]
        return tuple(questions[:MAX_BATCH_ATTEMPTS])

    def _has_report(self, machine: SiteMachine) -> bool:
        """Return False until the fence is logged, since a delayed commit could still follow."""
        acknowledgement, state = self.acknowledgement, machine.state
        if acknowledgement is None or not acknowledgement.needs_report:
            return False
        return state.log_position is not None and not state.is_fenced(acknowledgement.log_position)

    def notify_waiters(self, machine: SiteMachine) -> None:
        """An event is confirmed once the site could prove its loss to a rolled-back coordinator."""
        acknowledged_number = self._get_acknowledged_event_number(machine)
        waiters, self._event_waiters = self._event_waiters, []
        for event_number, callback in waiters:
            if event_number <= min(acknowledged_number, machine.state.confirmed_event_number):
                callback()
            else:
                self._event_waiters.append((event_number, callback))

    def _receive_offers(self, machine: SiteMachine, acknowledgement: Acknowledgement) -> None:
        fetcher, part = self.schema_fetcher, acknowledgement.schema_part
        if part is not None and fetcher.add_part(part):
            self.request_status()
        if acknowledgement.offers is not None:
            self._offer_version = acknowledgement.offer_version
            self.offers, self._incomplete_offers = None, acknowledgement.offers
            known_ids = set(acknowledgement.revocation_ids)
            self._lost_revocation_ids = tuple(
                item for item in machine.state.revocation_ids if item not in known_ids
            )
        if self.offers is None and (offers := self._incomplete_offers) is not None:
            self.offers = fetcher.complete_offers(machine.state, "acknowledgement", offers)
        if acknowledgement.offers is not None and (
            self.offers is None or self._lost_revocation_ids
        ):
            self.request_status()
