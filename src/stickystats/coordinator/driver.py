"""The coordinator leader's side of the two rounds, without I/O.

The sites' logs are the decision, so nothing here is replicated. A new leader starts every open
attempt again from the prepare round, and gets the same write-once votes.

    preparing -> committing -> assembling -> closing    every vote is yes
    preparing -> aborting -> closing                    some site's durable no
    committing -> preparing                             a site lost its vote in a rollback
    assembling -> committing                            a reply did not open or verify
"""

import heapq
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

from stickystats.coordinator.admission import describe_sites
from stickystats.coordinator.archive import Archive, Network
from stickystats.coordinator.commands import AnyEntry, Publish, Refuse
from stickystats.coordinator.links import MAX_RESEND_TIMEOUT_MS, Link
from stickystats.coordinator.state import CoordinatorState, Request
from stickystats.protocol import messages
from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.messages import Position, Refusal
from stickystats.protocol.seal import get_reply_size
from stickystats.query.limits import MAX_CELLS

MAX_ACTIVE_ATTEMPTS = 128
MAX_VALUES_PER_RELEASE = 3 * MAX_CELLS  # A variance has three values per cell.
RESEND_BACKOFF = 1.5
# If sites refuse for several causes, the answer carries the first of these codes.
SITE_REFUSAL_CODES = ("data_drift", "snapshot_retired", "budget_exceeded", "site_policy")

Phase = Literal["preparing", "committing", "assembling", "aborting", "closing"]


@dataclass(slots=True, eq=False)
class Attempt:
    request: Request
    network: Network
    phase: Phase = "preparing"
    call: messages.AnyCall | None = None
    started_ms: float = 0.0
    deadline_ms: float = math.inf
    due_ms: dict[str, float] = field(default_factory=dict)  # Resend time, per unanswered site.
    resend_counts: dict[str, int] = field(default_factory=dict)
    refusals: dict[str, Refusal] = field(default_factory=dict)
    sealed: dict[str, bytes] = field(default_factory=dict)
    charged_sites: list[str] = field(default_factory=list)
    has_sent_commit: bool = False


def combine_refusals(refusals: dict[str, Refusal]) -> Refusal:
    causes = {
        site: refusal
        for site, refusal in sorted(refusals.items())
        if refusal.code != messages.ABORTED
    }
    if not causes:
        detail = "sites closed this attempt after a restore; send the request again"
        return Refusal("site_policy", detail, tuple(sorted(refusals)))
    codes = {refusal.code for refusal in causes.values()}
    code = next((code for code in SITE_REFUSAL_CODES if code in codes), "site_policy")
    details = [f"{site}: {refusal.detail}" for site, refusal in causes.items()]
    return Refusal(code, describe_sites(details), tuple(causes))


class Driver:
    """Lives for one term of leadership."""

    def __init__(
        self,
        state: CoordinatorState,
        archive: Archive,
        get_link: Callable[[str], Link],
        propose: Callable[[AnyEntry], None],
        start_assembly: Callable[[int, AssemblyJob], None],
    ) -> None:
        self._state = state
        self._archive = archive
        self._get_link = get_link
        self._propose = propose
        self._start_assembly = start_assembly
        self._queued: dict[str, dict[int, Request]] = {}  # By dataset, in attempt order.
        self._active: dict[int, Attempt] = {}
        self._active_counts: dict[str, int] = {}  # By dataset.
        self._timers: list[tuple[float, int]] = []
        self._last_inherited_attempt = state.last_attempt
        self._may_start = False
        self.now_ms = 0.0
        self.pending_links: dict[Link, None] = {}  # Those with calls in their outbox.
        for request in sorted(state.requests.values(), key=lambda request: request.attempt):
            if request.attempt:
                self.add(request)

    def add(self, request: Request) -> None:
        self._queued.setdefault(request.dataset, {})[request.attempt] = request
        self._may_start = True

    def remove(self, request: Request) -> None:
        self._queued.get(request.dataset, {}).pop(request.attempt, None)
        if self._active.pop(request.attempt, None) is not None:
            self._active_counts[request.dataset] -= 1
        self._may_start = True

    def get_unanswered_sites(self, request: Request) -> list[str] | None:
        attempt = self._active.get(request.attempt)
        return None if attempt is None else sorted(attempt.due_ms)

    def may_be_committed(self, request: Request, site: str) -> bool:
        """Return whether this leader or an earlier one may have received the site's values."""
        attempt = self._active.get(request.attempt)
        is_aborted = attempt and attempt.refusals and attempt.phase in ("aborting", "closing")
        if attempt is not None and is_aborted and site not in attempt.due_ms:
            # The site is not asked again, so a charge restored now would never be recorded here.
            return site in attempt.charged_sites
        is_inherited = request.attempt <= self._last_inherited_attempt or bool(request.supersedes)
        return is_inherited or (attempt is not None and attempt.has_sent_commit)

    def get_round_age_ms(self, request: Request) -> float:
        attempt = self._active.get(request.attempt)
        return 0.0 if attempt is None else self.now_ms - attempt.started_ms

    def get_deadline_ms(self) -> float:
        return self._timers[0][0] if self._timers else math.inf

    def advance(self) -> None:
        """Start what can start, and resend what is overdue."""
        if self._may_start:
            self._may_start = False
            for dataset, queue in self._queued.items():
                self._start_queued(dataset, queue)
        while self._timers and self._timers[0][0] <= self.now_ms:
            deadline_ms, number = heapq.heappop(self._timers)
            attempt = self._active.get(number)
            if attempt is not None and attempt.deadline_ms == deadline_ms:
                self._resend_overdue(attempt)

    def on_link_up(self, link: Link) -> None:
        """The site has a new leader or is back: whatever was sent to it may be lost."""
        self._may_start = True
        for attempt in self._active.values():
            if link.name in attempt.due_ms:
                attempt.resend_counts[link.name] = 0
                self._set_deadline(attempt, self._resend(attempt, link))

    def receive(self, link: Link, reply: messages.AnyReply) -> None:
        attempt, site = self._active.get(reply.attempt), link.name
        if attempt is None or site not in attempt.due_ms:
            return
        phase = attempt.phase
        if isinstance(reply, messages.Vote) and phase == "preparing":
            if reply.refusal is not None:
                attempt.refusals[site] = Refusal(reply.refusal.code, reply.refusal.detail[:1000])
        elif isinstance(reply, messages.Committed) and phase == "committing":
            site_count = len(attempt.network.record.sites)
            if len(reply.sealed) > get_reply_size(site_count, MAX_VALUES_PER_RELEASE):
                return
            attempt.sealed[site] = reply.sealed
            # Only commits are timed: a prepare also waits for a scan of unknown length.
            link.record_round_trip(self._get_round_trip_ms(attempt, link))
        elif isinstance(reply, messages.Aborted) and phase == "aborting":
            if reply.is_charged:
                attempt.charged_sites.append(site)
        else:
            return self._handle_failure(attempt, link, reply)
        del attempt.due_ms[site]
        if not attempt.due_ms:
            self._finish_round(attempt)

    def finish_assembly(self, number: int, document: bytes) -> None:
        attempt = self._active.get(number)
        if attempt is not None and attempt.phase == "assembling":
            attempt.phase, attempt.sealed = "closing", {}
            positions = self._get_new_positions(attempt)
            self._propose(Publish(attempt.request.release_id, number, positions, document))

    def fail_assembly(self, number: int) -> None:
        """Ask every site for its reply again, after a pause."""
        attempt = self._active.get(number)
        if attempt is not None and attempt.phase == "assembling":
            attempt.phase, attempt.sealed = "committing", {}
            due_ms = self.now_ms + MAX_RESEND_TIMEOUT_MS
            attempt.started_ms = due_ms
            attempt.due_ms = dict.fromkeys(attempt.network.record.sites, due_ms)
            self._set_deadline(attempt, due_ms)

    def _start_queued(self, dataset: str, queue: dict[int, Request]) -> None:
        is_up: dict[bytes, bool] = {}
        while queue and self._active_counts.get(dataset, 0) < MAX_ACTIVE_ATTEMPTS:
            request = next(iter(queue.values()))
            network = self._archive.get_network(request.network_snapshot_id)
            record = network.record
            if record.roster_id not in is_up:
                is_up[record.roster_id] = all(
                    self._get_link(site).is_up(self.now_ms) for site in record.sites
                )
            # While a site is known to be down, a request reserves nothing at the others.
            if not is_up[record.roster_id]:
                return
            del queue[request.attempt]
            attempt = self._active[request.attempt] = Attempt(request, network)
            self._active_counts[dataset] = self._active_counts.get(dataset, 0) + 1
            self._start_prepare(attempt)

    def _get_floor(self, dataset: str) -> int:
        """Return the lowest number that sites must remember, superseded attempts included."""
        return min(
            min(request.supersedes, default=request.attempt)
            for request in self._state.requests.values()
            if request.attempt and request.dataset == dataset
        )

    def _start_prepare(self, attempt: Attempt) -> None:
        request = attempt.request
        call = messages.Prepare(
            request.dataset,
            request.attempt,
            self._get_floor(request.dataset),
            request.release_id,
            attempt.network.encoded,
            request.definitions,
            request.requesters[0].analyst,
            request.requesters[0].purpose,
            tuple(request.supersedes),
        )
        self._start_round(attempt, "preparing", call)

    def _start_round(self, attempt: Attempt, phase: Phase, call: messages.AnyCall) -> None:
        attempt.phase, attempt.call, attempt.started_ms = phase, call, self.now_ms
        attempt.resend_counts, attempt.deadline_ms = {}, math.inf
        attempt.has_sent_commit |= phase == "committing"
        attempt.due_ms = due_ms = {}
        for site in attempt.network.record.sites:
            link = self._get_link(site)
            link.outbox[call.attempt] = call
            self.pending_links[link] = None
            due_ms[site] = self.now_ms + link.resend_timeout_ms
        self._set_deadline(attempt, min(due_ms.values()))

    def _finish_round(self, attempt: Attempt) -> None:
        request = attempt.request
        attempt.deadline_ms = math.inf
        if attempt.phase == "preparing" and attempt.refusals:
            self._start_abort(attempt)
        elif attempt.phase == "preparing":
            self._start_round(
                attempt, "committing", messages.Commit(request.dataset, request.attempt)
            )
        elif attempt.phase == "committing":
            attempt.phase = "assembling"
            self._start_assembly(request.attempt, self._create_assembly_job(attempt))
        else:
            self._log_refusal(attempt)

    def _start_abort(self, attempt: Attempt) -> None:
        # The refusal is logged, and admission frees the budget, only after every site has
        # acknowledged. A request admitted sooner could find the reservation still held at a site,
        # and be refused although it fits.
        request = attempt.request
        self._start_round(attempt, "aborting", messages.Abort(request.dataset, request.attempt))

    def _log_refusal(self, attempt: Attempt) -> None:
        attempt.phase = "closing"
        self._propose(
            Refuse(
                attempt.request.release_id,
                attempt.request.attempt,
                self._get_new_positions(attempt),
                combine_refusals(attempt.refusals),
                tuple(sorted(attempt.charged_sites)),
            )
        )

    def _handle_failure(self, attempt: Attempt, link: Link, reply: messages.AnyReply) -> None:
        if isinstance(reply, messages.NotPrepared) and attempt.phase == "committing":
            self._start_prepare(attempt)
        elif isinstance(reply, messages.Failure) and attempt.resend_counts.get(link.name, 0) < 8:
            self._set_deadline(attempt, self._resend(attempt, link))

    def _get_round_trip_ms(self, attempt: Attempt, link: Link) -> float:
        # After a resend the reply may answer either call, so it may only raise the estimate a step.
        elapsed_ms = max(self.now_ms - attempt.started_ms, 0.001)
        if link.name in attempt.resend_counts:
            return min(elapsed_ms, 2 * link.resend_timeout_ms)
        return elapsed_ms

    def _resend_overdue(self, attempt: Attempt) -> None:
        attempt.deadline_ms = math.inf
        for site, due_ms in attempt.due_ms.items():
            if due_ms <= self.now_ms:
                self._resend(attempt, self._get_link(site))
        if attempt.due_ms:
            self._set_deadline(attempt, min(attempt.due_ms.values()))

    def _resend(self, attempt: Attempt, link: Link) -> float:
        """Send the current call again, and return when the next resend is due."""
        assert attempt.call is not None
        count = attempt.resend_counts[link.name] = attempt.resend_counts.get(link.name, 0) + 1
        timeout_ms = MAX_RESEND_TIMEOUT_MS
        if link.peer is not None:
            link.outbox[attempt.call.attempt] = attempt.call
            self.pending_links[link] = None
            timeout_ms = min(link.resend_timeout_ms * RESEND_BACKOFF ** min(count, 20), timeout_ms)
        due_ms = attempt.due_ms[link.name] = self.now_ms + timeout_ms
        return due_ms

    def _set_deadline(self, attempt: Attempt, deadline_ms: float) -> None:
        if deadline_ms < attempt.deadline_ms:
            attempt.deadline_ms = deadline_ms
            heapq.heappush(self._timers, (deadline_ms, attempt.request.attempt))

    def _get_new_positions(self, attempt: Attempt) -> dict[str, Position]:
        positions = {}
        for site in attempt.network.record.sites:
            position, logged = self._get_link(site).position, self._state.sites[site].position
            if position is not None and (logged is None or position.sequence > logged.sequence):
                positions[site] = position
        return positions

    def _create_assembly_job(self, attempt: Attempt) -> AssemblyJob:
        request, record = attempt.request, attempt.network.record
        return AssemblyJob(
            release_id=request.release_id,
            roster=self._archive.get_roster(record.roster_id),
            network_snapshot_id=request.network_snapshot_id,
            snapshots=list(record.snapshots),
            as_of=list(record.as_of),
            definitions=list(request.definitions),
            replies=[attempt.sealed[site] for site in record.sites],
        )
