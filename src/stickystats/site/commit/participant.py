"""A site replica without I/O: the replicated machine and the volatile logic around it.

A call passes from `forwarding`, on any replica, to `responder`, on the leader. A busy leader passes
prepares to its followers through `delegation`.
"""

import math
from collections.abc import Callable
from random import Random
from typing import NamedTuple

import msgspec

from stickystats.consensus.interface import Group, Peer
from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from stickystats.protocol import messages
from stickystats.protocol.keys import SiteKeys
from stickystats.protocol.messages import encode
from stickystats.protocol.repair_messages import decode_query
from stickystats.protocol.state_format import encode_state
from stickystats.site.commit.aborts import plan_outcomes
from stickystats.site.commit.forwarding import ForwardedCall, Forwarder, ForwardingMessage
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.limits import needs_sparse_floor
from stickystats.site.commit.repair_queries import HistoryReader
from stickystats.site.commit.replies import ReplySender, Route
from stickystats.site.commit.reporting import Reporter
from stickystats.site.commit.responder import Responder
from stickystats.site.commit.sealing import ReplySealer
from stickystats.site.commit.votes.checks import CheckRunner
from stickystats.site.commit.votes.delegation import (
    DelegatedPrepare,
    Delegator,
    Drafter,
    Drafts,
)
from stickystats.site.commit.votes.planning import PreparePlanner
from stickystats.site.state import commands
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.spending import MILLISECONDS_PER_HOUR

# The coordinator resends the queries beyond this number, so it cannot block the event loop.
MAX_RECOVERY_ANSWERS_PER_FLUSH = 16
OUTCOMES_CALL_ID = b"outcomes from an acknowledgement."  # Longer than any `CallId`.

_decode_message = msgspec.msgpack.Decoder(ForwardingMessage | DelegatedPrepare | Drafts).decode


class LeadershipLost(Exception):
    """The replica does not lead, or stopped leading. The command may or may not take effect."""


class _OpenQuery(NamedTuple):
    callback: Callable[[messages.HistoryPage], None]
    rollback_id: bytes  # The coordinator's, as this ledger had it when the query was sent.


class Participant:
    """The `Application` of a site replica.

    `start_job` must not call back into the participant; it reports later, through `finish_job`.
    `fault_rate` is the probability that a call fails, for tests and benchmarks.
    """

    def __init__(
        self,
        group: Group,
        site_name: str,
        keys: SiteKeys,
        genesis: tuple[commands.StewardCommand, ...],
        start_job: Callable[[DrawJob], None],
        get_time_ms: Callable[[], int],
        fault_rate: float = 0.0,
        random: Random | None = None,
    ) -> None:
        self._group = group
        self._site_name = site_name
        self.keys = keys
        self._genesis = genesis
        self._start_job = start_job
        self._get_time_ms = get_time_ms
        self._random = random or Random()
        self._forwarder = Forwarder(group, self._receive_call, fault_rate, self._random)
        self._sealer = ReplySealer(site_name, keys, lambda key: self.machine.get_roster(key))
        self._drafter = Drafter(group, start_job)
        self._responder: Responder | None = None  # Present while this replica leads.
        self._now_ms = self._hour_start_ms = 0.0
        self._coordinators: dict[Peer, None] = {}
        self._steward_callbacks: dict[tuple[int, int], Callable[[Exception | None], None]] = {}
        self._open_queries: dict[int, _OpenQuery] = {}  # By query id.
        self._history_queries: list[messages.HistoryQuery] = []
        self._history_pages: dict[int, messages.HistoryPage] = {}  # They wait for their schemas.
        self._recovery_answers: list[tuple[Peer, bytes]] = []
        self._answer: messages.Acknowledgement | None = None  # The latest with outcomes, if new.
        self._ticket_count = 0
        self._proposed_position: messages.Position | None = None
        self.reporter: Reporter | None = None  # Present while this replica leads.
        self.machine: SiteMachine
        self.checks = CheckRunner()
        self.unconfirmed_events: list[messages.SiteEvent] = []  # Those on this machine, at boot.
        # Of the backup that this replica's disk was restored from, or None if it is unreadable.
        self.backup_chain_hash: bytes | None = b""
        self.find_blocked_datasets: Callable[[], dict[str, messages.BlockReason]] = dict
        self.may_have_lost_ledger = False  # For `Genesis.is_cold_start`.
        self.join_rollback_id = b""  # See `Genesis`.

    def get_time_ms(self) -> int:
        return self._get_time_ms()

    def restore(self, state: bytes | None) -> None:
        self.machine = SiteMachine(self._site_name, self.keys, self._group.records, state)
        self._planner = PreparePlanner(self._group, self.machine, self._sealer, self.checks)

    def serialize(self) -> bytes:
        return encode_state(self.machine.state)

    def apply(self, command: bytes) -> None:
        entry = commands.decode_entry(command)
        log_position = self.machine.state.log_position
        error = self.machine.apply(entry)
        if self.reporter is None or self._responder is None:
            return
        if isinstance(entry, commands.AttemptBatch):
            if entry.call_id == OUTCOMES_CALL_ID:
                return self.reporter.send_new_questions(self.machine)
            return self._responder.on_applied(entry)
        if isinstance(entry, commands.RecordLogPosition):
            if log_position is None or self.machine.state.is_fenced(log_position):
                self.reporter.request_status()  # The coordinator waits for the new `fence_id`.
            return self.reporter.notify_waiters(self.machine)
        self.reporter.request_status()
        if isinstance(entry, commands.StewardAction) and entry.ticket in self._steward_callbacks:
            self._steward_callbacks.pop(entry.ticket)(None if error is None else ValueError(error))

    def create_cold_start_command(self) -> bytes:
        return encode(commands.RecordColdStart(self._get_time_ms()))

    def set_leadership(self, is_leader: bool) -> None:
        nonce = self._random.randbytes(messages.LEADER_NONCE_BYTES)
        self.reporter = Reporter(self._group, nonce) if is_leader else None
        self._responder = self._create_responder(nonce) if is_leader else None
        self._proposed_position, self._answer, self._hour_start_ms = None, None, self._now_ms
        callbacks, self._steward_callbacks = self._steward_callbacks, {}
        for callback in callbacks.values():
            callback(LeadershipLost())
        if is_leader and not self.machine.state.key_check_value:
            check_value = self.machine.key_check_value
            fields = (check_value, self._genesis, self.may_have_lost_ledger)
            self._propose(commands.Genesis(self._get_time_ms(), *fields, self.join_rollback_id))
        if is_leader:
            self._record_restore()
            for event in self.unconfirmed_events:
                self.check_position(event.position)
            self._forwarder.announce_leadership()

    def set_connected(self, peer: Peer, is_connected: bool) -> None:
        if not is_connected:
            self._coordinators.pop(peer, None)
            return
        self._coordinators[peer] = None
        if self.reporter is not None:
            self.reporter.request_offers()

    def tick(self, now_ms: float) -> None:
        self._now_ms = now_ms
        if self._responder is not None:
            self._responder.now_ms = now_ms

    def get_deadline_ms(self) -> float:
        if self.reporter is None or self._responder is None:
            return math.inf
        deadline_ms = min(self.reporter.deadline_ms, self._responder.delegator.get_deadline_ms())
        return max(self._now_ms, deadline_ms)

    def flush(self) -> list[tuple[Peer, bytes]]:
        self.checks.inline_check_count = 0
        if self._responder is not None:
            self._responder.flush()
            self._apply_outcomes()
            if self._now_ms - self._hour_start_ms >= MILLISECONDS_PER_HOUR:
                self._hour_start_ms = self._now_ms
                self._propose(commands.RecordHour(self._get_time_ms()))
        output = self._forwarder.take_output(self._now_ms)
        for payload in map(encode, self._history_queries):
            output += [(peer, payload) for peer in self._coordinators]
        self._history_queries.clear()
        output += self._recovery_answers
        self._recovery_answers.clear()
        if self.reporter is not None and self._now_ms >= self.reporter.deadline_ms:
            blocked_datasets = self.find_blocked_datasets()
            if self._group.disk_level:
                blocked_datasets = dict.fromkeys(self.machine.state.datasets, "disk_full")
            status = self.reporter.create_status(self.machine, self._now_ms, blocked_datasets)
            payload = encode(status)
            output += [(peer, payload) for peer in self._coordinators]
        return output

    def receive(self, peer: Peer, payload: bytes) -> None:
        try:
            message = messages.decode_coordinator_message(payload)
        except messages.DECODE_ERRORS as error:
            return messages.log_decode_error(peer.replica, payload, error)
        if isinstance(message, messages.Call):
            return self._forwarder.receive_call(peer, message, self._now_ms)
        is_initialized = bool(self.machine.state.key_check_value)
        if self.reporter is None or self._responder is None or not is_initialized:
            return
        is_current = self.check_position(message.position)
        if not isinstance(message, messages.RecoveryQuery):
            if self._is_outdated(message):
                return
            self._check_coordinator(message)
        if isinstance(message, messages.HistoryPage):
            self._history_pages[message.query_id] = message
            self._deliver_history_pages(self.reporter)
            if self._history_pages:
                self.reporter.request_status()
            return
        if isinstance(message, messages.RecoveryQuery):
            if is_current and self.machine.is_serving:
                self._answer_recovery_query(peer, message)
            return
        self.reporter.receive(self.machine, message, self._now_ms)
        self._deliver_history_pages(self.reporter)
        if entry := self.reporter.take_position_entry(self.machine, self._get_time_ms()):
            self._propose(entry)
        if saved := self.reporter.take_cancellation_entry(self._get_time_ms()):
            self._propose(saved)
        self._save_revocations(message.revocation_ids)
        self._unpin_rosters(message.oldest_roster_versions)
        if is_current and self.machine.is_serving:
            self._pin_offered_rosters(self.reporter.offers or {})
            self._answer = message if message.outcomes else self._answer
            self.reporter.send_new_questions(self.machine)
            if message.sparse_floor:
                self._raise_sparse_floors(message.sparse_floor)

    def receive_from_replica(self, name: str, payload: bytes) -> None:
        message = _decode_message(payload)
        if isinstance(message, DelegatedPrepare):
            self._drafter.start_call(self._planner, name, message)
        elif not isinstance(message, Drafts):
            self._forwarder.receive_message(name, message)
        elif self._responder is not None:
            self._responder.delegator.receive_drafts(message, self._now_ms)

    def submit(
        self,
        command: commands.StewardCommand,
        callback: Callable[[Exception | None], None],
        actor: str = "",
        call: commands.StewardCall | None = None,
    ) -> None:
        """Replicate a steward command; `callback` gets `None`, `ValueError` or `LeadershipLost`.

        With a `call`, `machine.calls` has the outcome, and `callback` gets no `ValueError`.
        To wait for the coordinator too, then call `reporter.wait_for_event`.
        """
        if self.reporter is None:
            return callback(LeadershipLost())
        self._ticket_count += 1
        ticket = (self._group.term, self._ticket_count)
        self._steward_callbacks[ticket] = callback
        member = self.machine.administration.find_own_member(command)
        self._propose(
            commands.StewardAction(self._get_time_ms(), ticket, command, actor, member, call)
        )

    def query_history(
        self, query: messages.HistoryQuery, callback: Callable[[messages.HistoryPage], None]
    ) -> Callable[[], object]:
        """Send `query` once; the coordinator's leader answers. Return a function that cancels."""
        rollback_id = self.machine.state.coordinator_rollback_id
        self._open_queries[query.query_id] = _OpenQuery(callback, rollback_id)
        is_restoring = self.machine.state.missing_position is not None
        self._history_queries.append(msgspec.structs.replace(query, is_restoring=is_restoring))
        return lambda: self._open_queries.pop(query.query_id, None)

    def is_job_needed(self, job: DrawJob) -> bool:
        if job.is_delegated:
            return self._drafter.is_job_needed(job)
        responder = self._responder  # Read once, because worker threads call this.
        return responder is not None and responder.is_job_needed(job)

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        if job.is_delegated:
            self._drafter.finish_job(job, values)
        elif self._responder is not None and self._responder.is_job_needed(job):
            self._responder.finish_job(job, values)

    def _create_responder(self, leader_nonce: bytes) -> Responder:
        responder = Responder(
            self.machine,
            self._sealer,
            ReplySender(self._forwarder, leader_nonce),
            self._planner,
            Delegator(self._group, leader_nonce),
            self._propose,
            self._start_job,
            self._get_time_ms,
            self._now_ms,
        )
        responder.is_disk_full = lambda: bool(self._group.disk_level)
        return responder

    def _receive_call(self, forwarder: str, forwarded: ForwardedCall) -> None:
        call = forwarded.call
        if self._responder is None or not self.machine.state.key_check_value:
            return
        # After a cold start, the `CheckCoordinator` of an acknowledgement must precede any vote.
        is_acknowledged = self.reporter is not None and self.reporter.acknowledgement is not None
        is_checked = is_acknowledged or not self.machine.state.is_cold_start_unchecked
        is_checked &= not self.machine.state.is_fenced(call.log_position)
        if self.check_position(call.position) and self.machine.is_serving and is_checked:
            route = Route(forwarder, forwarded.caller, call.transmission)
            self._responder.receive_call(call, route)

    def _deliver_history_pages(self, reporter: Reporter) -> None:
        pages, self._history_pages = self._history_pages, {}
        for query_id, page in pages.items():
            if query_id not in self._open_queries:
                continue
            fetcher, state = reporter.schema_fetcher, self.machine.state
            offers = fetcher.complete_offers(state, "history", page.offers) if page.offers else {}
            if offers is None:
                self._history_pages[query_id] = page
            else:
                query = self._open_queries.pop(query_id)
                query.callback(msgspec.structs.replace(page, offers=offers))

    def _answer_recovery_query(self, peer: Peer, message: messages.RecoveryQuery) -> None:
        if len(self._recovery_answers) >= MAX_RECOVERY_ANSWERS_PER_FLUSH:
            return
        try:
            query = decode_query(message.body)
        except messages.DECODE_ERRORS as error:
            return messages.log_decode_error(peer.replica, message.body, error)
        assert self._responder is not None and self.reporter is not None
        reader = HistoryReader(
            self.machine, self._group.records, self._sealer, self._responder, self.reporter
        )
        body = reader.answer_query(query)
        position = self.machine.audit.get_position()
        answer = messages.RecoveryAnswer(position, message.query_id, encode(body))
        self._recovery_answers.append((peer, encode(answer)))

    def _save_revocations(self, revocation_ids: tuple[bytes, ...]) -> None:
        known_ids = set(self.machine.state.revocation_ids) if revocation_ids else set()
        if new_ids := tuple(item for item in revocation_ids if item not in known_ids):
            self._propose(commands.SaveRevocations(self._get_time_ms(), new_ids))

    def check_position(self, position: messages.Position | None) -> bool:
        if position is None or not self.machine.audit.is_missing(position):
            return True
        if position != self._proposed_position:
            self._proposed_position = position
            self._propose(commands.CheckPosition(self._get_time_ms(), position))
        return False

    def _record_restore(self) -> None:
        state, term = self.machine.state, self._group.term
        if state.chain_hash == self.backup_chain_hash:
            cause = "a backup was restored"
        elif term - state.restore_term > OVERRIDE_TERM_INCREMENT // 2:
            cause = "the quorum was overridden"
        elif self.backup_chain_hash is None and state.is_cold_start_unchecked:
            cause = "a backup may have been restored"  # Every restore begins with a cold start.
        else:
            return
        self._propose(commands.RecordRestore(self._get_time_ms(), cause, term))

    def _is_outdated(self, message: messages.Acknowledgement | messages.HistoryPage) -> bool:
        """Return whether `message` may predate this ledger's fence or rollback id."""
        if isinstance(message, messages.HistoryPage):
            if message.query_id not in self._open_queries:
                return True
        elif self.machine.state.is_fenced(message.log_position, message.replaced_position):
            return True
        known_ids = (message.rollback_id, self._get_expected_rollback_id(message))
        return self.machine.state.coordinator_rollback_id not in known_ids

    def _get_expected_rollback_id(
        self, message: messages.Acknowledgement | messages.HistoryPage
    ) -> bytes:
        """Return this ledger's id when it sent the status or query that `message` answers."""
        if isinstance(message, messages.HistoryPage):
            return self._open_queries[message.query_id].rollback_id
        return message.site_rollback_id

    def _check_coordinator(self, message: messages.Acknowledgement | messages.HistoryPage) -> None:
        state, rollback_id = self.machine.state, message.rollback_id
        # An answer to an earlier leader can predate the rollbacks of both sides.
        is_fresh = isinstance(message, messages.HistoryPage) or (
            self.reporter is not None and message.leader_nonce == self.reporter.leader_nonce
        )
        is_final = isinstance(message, messages.Acknowledgement) and not message.is_cold_start
        is_final &= is_fresh
        is_unchecked = state.is_cold_start_unchecked or state.is_resume_unchecked
        is_due = (state.is_restore_unchecked and is_fresh) or (is_unchecked and is_final)
        if is_due or rollback_id != state.coordinator_rollback_id:
            fields = (rollback_id, is_final, self._get_expected_rollback_id(message), message.epoch)
            self._propose(commands.CheckCoordinator(self._get_time_ms(), *fields))

    def _apply_outcomes(self) -> None:
        """As with a call, the entry has no effect after a later fence."""
        if (answer := self._answer) is None:
            return
        self._answer, time_ms = None, self._get_time_ms()
        if entries := tuple(plan_outcomes(self.machine.state, answer.outcomes, time_ms)):
            self._propose(
                commands.AttemptBatch(time_ms, OUTCOMES_CALL_ID, entries, answer.log_position)
            )

    def _raise_sparse_floors(self, floor: messages.SparseFloor) -> None:
        for name, dataset in self.machine.state.datasets.items():
            if needs_sparse_floor(dataset) and dataset.list_forgettable_attempts(floor):
                self._propose(commands.RaiseSparseFloor(self._get_time_ms(), name, floor))

    def _pin_offered_rosters(self, offers: dict[str, messages.DatasetOffer]) -> None:
        """Propose one roster per dataset. Its entry causes a status, and so the next call."""
        can_pin_roster = self.machine.administration.can_pin_offered_roster
        for offer in filter(None, map(offers.get, self.machine.state.datasets)):
            if roster := next(filter(can_pin_roster, offer.rosters), None):
                self._propose(commands.PinOfferedRoster(self._get_time_ms(), roster))

    def _unpin_rosters(self, oldest_versions: dict[str, int]) -> None:
        for name, dataset in self.machine.state.datasets.items():
            versions, oldest = dataset.roster_versions.values(), oldest_versions.get(name, 0)
            if min(versions) < oldest <= max(versions):
                self._propose(commands.UnpinRosters(self._get_time_ms(), name, oldest))

    def _propose(self, entry: commands.AnyEntry) -> None:
        self._group.propose(encode(entry))
