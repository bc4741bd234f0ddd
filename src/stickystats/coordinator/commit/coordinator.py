"""A coordinator replica without I/O: the replicated machine and the volatile logic around it."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from functools import cache, partial
from itertools import islice

import msgspec
from msgspec.structs import replace

from stickystats.consensus.interface import Group, Peer
from stickystats.coordinator.commit.assembly import assignment as assembly
from stickystats.coordinator.commit.assembly import collection
from stickystats.coordinator.commit.assembly.slices import SliceCall, SliceCaller, SliceReplies
from stickystats.coordinator.commit.driver import Driver
from stickystats.coordinator.commit.history import (
    MAX_PENDING_QUERIES_PER_SITE,
    read_history,
    read_requested_schema,
)
from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.commit.publisher import Publisher
from stickystats.coordinator.commit.rounds import Caller
from stickystats.coordinator.commit.scheduling.followers import Followers
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.commit.submissions import Submissions
from stickystats.coordinator.recovery.decisions import scan_staged_requests
from stickystats.coordinator.recovery.machine import RecoveryMachine
from stickystats.coordinator.recovery.repair.run import LeaderServices
from stickystats.coordinator.recovery.repair.scheduler import RepairScheduler
from stickystats.coordinator.recovery.site_checks import SiteChecks
from stickystats.coordinator.state import commands, numbering
from stickystats.coordinator.state.admission.group_versions import get_group_version
from stickystats.coordinator.state.model import Outcome, Request
from stickystats.coordinator.state.registry.revocations import select_lost_ids
from stickystats.protocol import messages
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.messages import encode
from stickystats.protocol.state_format import encode_state

# Every checkpoint holds each site's latest event. This fits about 50,000 snapshot ids.
MAX_EVENT_BYTES = 6 * 2**20
CONFIRMATION_COUNT = 3  # Sites that are asked per cancellation. The first report suffices.

_decode_group_message = msgspec.msgpack.Decoder(
    SliceCall
    | SliceReplies
    | assembly.Order
    | collection.Slice
    | collection.Documents
    | collection.OrderFailure
).decode


class Coordinator:
    """The `Application` of a coordinator replica.

    `origin` is random per process. `start_assembly` must not call back into the coordinator, but
    reports each release of its job later, to `finish_assembly`.
    Callbacks of `submit` and `watch_release` run once their entry is fully applied.
    """

    def __init__(
        self,
        group: Group,
        origin: bytes,
        genesis: tuple[commands.GenesisItem, ...],
        start_assembly: Callable[[BatchJob], None],
        get_time_ms: Callable[[], int],
    ) -> None:
        self._group = group
        self._origin = origin
        self._genesis = genesis
        self.signer = Signer(genesis)
        self._start_assembly = start_assembly
        self._get_time_ms = get_time_ms
        self._now_ms = 0.0
        # Most replies only count towards a round, so a flush after them has nothing to do until
        # this time. Every other input resets it.
        self._deadline_ms = -math.inf
        self._has_reply = False  # Since the last flush.
        self._submissions = Submissions(group, origin, get_time_ms)
        self._collector = collection.ReplyCollector(group, lambda: self.machine, start_assembly)
        self._slice_caller = SliceCaller(group, self.get_link)
        self._watchers: dict[bytes, dict[Callable[[], None], None]] = {}
        self._closed_ids: list[bytes] = []
        self._links: dict[str, Link] = {}
        self._unacknowledged: dict[Link, int] = {}  # With the offer version that the site has.
        # By site with a proposed event that is not yet applied: the history queries that await it.
        self._event_waiters: dict[str, list[Callable[[], None]]] = {}
        self._proposed_events: dict[str, int] = {}
        self._site_offer_versions: dict[str, int] = {}
        self._history_query_counts: Counter[str] = Counter()
        self._history_pages: list[tuple[Peer, bytes]] = []
        self.driver: Driver | None = None  # Present while this replica leads.
        self.repairs: RepairScheduler | None = None  # Likewise.
        self.machine: RecoveryMachine
        # Called when `machine.state.offer_version` may have changed, and so the site authorities.
        self.on_registry_change: Callable[[], object] = lambda: None

    @property
    def origin(self) -> bytes:
        return self._origin

    def submit(
        self,
        command: commands.Command,
        callback: Callable[[Outcome], None],
        call: commands.Call | None = None,
    ) -> Callable[[], object]:
        """Replicate `command` from any replica, exactly once, across leader changes.

        Return a function that stops waiting; the command may still take effect after it.
        """
        self._request_flush()
        return self._submissions.submit_command(command, callback, call)

    def watch_release(self, release_id: bytes, callback: Callable[[], None]) -> Callable[[], None]:
        """Call `callback` once, when the open request may have ended: read it again then.

        Return a function that cancels the watch.
        """
        watchers = self._watchers.setdefault(release_id, {})
        watchers[callback] = None

        def cancel() -> None:
            watchers.pop(callback, None)
            if not watchers and self._watchers.get(release_id) is watchers:
                del self._watchers[release_id]

        return cancel

    def get_waiting_sites(self, request: Request) -> list[str]:
        """Return the sites that delay `request`. A follower knows only which sites are down."""
        if self.driver is not None:
            unanswered = self.driver.progress.get_unanswered_sites(request, self._now_ms)
            if unanswered is not None:
                return unanswered
        sites = self.machine.archive.get_network(request.network_snapshot_id).record.sites
        outdated = self.machine.registry.list_outdated_sites(request.dataset)
        sites = tuple(site for site in sites if site not in request.dropped_sites)
        return [site for site in sites if not self.is_site_up(site) or site in outdated]

    def is_site_up(self, site: str) -> bool:
        link = self.get_link(site)
        return link.is_up(self._now_ms) and not link.is_disk_full

    def is_sequence_logged(self, sites: Iterable[str], log_sequence: int) -> bool:
        """Return whether one of `sites` would reveal the loss of the entry at `log_sequence`."""
        links = map(self.get_link, sites)
        return any(self._site_checks.is_sequence_logged(link, log_sequence) for link in links)

    def finish_assembly(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        """Report some stored documents of a job, by index. An empty one has failed."""
        self._request_flush()
        if self.repairs is not None:
            self.repairs.documents.add_documents(call_id, documents)
        if self.driver is not None:
            self.driver.finish_assembly(call_id, documents)
        else:
            self._collector.send_documents(call_id, documents)

    def on_reserved(self, request: Request) -> None:
        if self.driver is not None:
            self.driver.queue.add_request(request, self._now_ms)

    def on_withdrawn(self, request: Request) -> None:
        if not request.active_requesters:
            self._closed_ids.append(request.release_id)
        if self.driver is not None:
            self.driver.interrupt_attempt(request, "withdrawn")

    def on_closed(self, request: Request) -> None:
        self._closed_ids.append(request.release_id)
        if self.driver is not None and request.attempt:
            self.driver.interrupt_attempt(request, "closed")

    def restore(self, state: bytes | None) -> None:
        self._request_flush()
        self.machine = RecoveryMachine(self._group.records, state, self)
        self._site_checks = SiteChecks(self.machine, self.signer, self._propose)
        self._closed_ids = list(self._watchers)
        self.on_registry_change()
        self._submissions.on_restored(self.machine.state)
        self._notify_watchers()

    def serialize(self) -> bytes:
        return encode_state(self.machine.state)

    def apply(self, command: bytes) -> None:
        self._request_flush()
        entry = commands.decode_entry(command)
        offer_version = self.machine.state.offer_version
        last_revocation = self.machine.state.revocation_ids[-1:]
        rollback_id = self.machine.state.rollback_id
        submitted = entry.command if isinstance(entry, commands.Submission) else None
        if isinstance(submitted, commands.CancelRelease) and self.driver is not None:
            self._request_confirmations(submitted.release_id)
        self.machine.apply(entry)
        if self.machine.state.rollback_id != rollback_id and self.driver is not None:
            # Every dataset is closed until its sites have logged the new epoch.
            self._acknowledge_all_sites()
        if self.machine.state.revocation_ids[-1:] != last_revocation and self.driver is not None:
            # Until a site has logged it, a rollback here would undo the revocation.
            self._acknowledge_all_sites()
        if self.machine.state.offer_version != offer_version:
            self.on_registry_change()
        if isinstance(entry, commands.RecordSiteEvent) and self.driver is not None:
            link = self.get_link(entry.site)
            self._unacknowledged[link] = self._site_offer_versions.get(entry.site, 0)
            if entry.event.number >= self._proposed_events.get(entry.site, 0):
                self._notify_event_waiters(entry.site)
        elif isinstance(entry, commands.ConfirmSite) and self.driver is not None:
            self.driver.on_link_up(self.get_link(entry.site))
        elif isinstance(entry, commands.Submission) and self.driver is not None:
            if isinstance(entry.command, commands.FinishRepair):
                for site in entry.command.sites:
                    self.driver.on_link_up(self.get_link(site))
        elif isinstance(entry, commands.RecordVotes) and self.driver is not None:
            self.driver.on_votes_recorded(entry.call_id)
        elif isinstance(entry, commands.CloseBatch) and self.driver is not None:
            self.driver.publisher.on_positions_applied(entry.positions)
        elif isinstance(entry, commands.SaveDocumentPart) and self.driver is not None:
            self.driver.publisher.on_part_applied(entry)
        self._submissions.on_applied(entry, self.machine.state)
        self._notify_watchers()

    def create_cold_start_command(self) -> bytes:
        return encode(commands.RecordColdStart(self._origin + self._group.term.to_bytes(8)))

    def set_leadership(self, is_leader: bool) -> None:
        self._request_flush()
        self.driver = self.repairs = None
        self._unacknowledged.clear()
        self._proposed_events.clear()
        for site in list(self._event_waiters):
            self._notify_event_waiters(site)
        if not is_leader:
            return
        machine = self.machine
        if not machine.state.is_initialized:
            items = [it for it in self._genesis if not isinstance(it, commands.GenesisSecret)]
            self._propose(commands.Genesis(tuple(items)))
        self._start_incarnation(0)
        for link in self._links.values():
            link.last_acknowledgement, link.checked_revocation_ids = None, ()
            # A site's restore may not cover a position that this replica never logged.
            link.position = None
            self._skip_site_attempts(link)
        term, followers = self._group.term, Followers(self._group)
        services = LeaderServices(
            machine,
            self.signer,
            self.get_link,
            self._get_position,
            self.submit,
            self._start_assembly,
            self._get_time_ms,
        )
        self.repairs = RepairScheduler(services, self._origin + term.to_bytes(8))
        self.driver = Driver(
            machine,
            followers,
            Caller(
                self._origin + term.to_bytes(8),
                followers,
                self._get_position,
                self._site_checks.get_signed_position,
                machine.state.select_suspended_sites,
            ),
            assembly.Assemblies(followers, machine.archive, self._start_assembly),
            Publisher(term, self._propose, self._get_time_ms),
            self.signer,
            self.get_link,
            self._request_leader_read,
            self._now_ms,
        )
        self.driver.queue.is_disk_full = lambda: bool(self._group.disk_level)

    def _request_leader_read(self, callback: Callable[[], None]) -> None:
        """A read also completes under a later leader, and then `callback` must not run."""
        driver = self.driver

        def finish_read() -> None:
            if self.driver is driver:
                self._request_flush()
                callback()

        self._group.request_read(finish_read)

    def set_connected(self, peer: Peer, is_connected: bool) -> None:
        self.get_link(peer.group).set_connected(peer, is_connected)

    def tick(self, now_ms: float) -> None:
        self._now_ms = now_ms
        if self.driver is not None:
            self.driver.now_ms = now_ms

    def get_deadline_ms(self) -> float:
        return max(self._now_ms, self._deadline_ms)

    def _compute_deadline_ms(self) -> float:
        driver = self.driver if self._has_incarnation() else None
        driver_deadline_ms = math.inf if driver is None else driver.get_deadline_ms()
        deadline_ms = min(self._submissions.deadline_ms, self._slice_caller.deadline_ms)
        if self.repairs is not None:
            deadline_ms = min(deadline_ms, self.repairs.deadline_ms)
        return min(deadline_ms, driver_deadline_ms)

    def receive(self, peer: Peer, payload: bytes) -> None:
        if peer.group not in self.machine.state.sites:
            return
        try:
            message = messages.decode_site_message(payload)
        except messages.DECODE_ERRORS as error:
            messages.log_decode_error(peer.replica, payload, error)
            return
        link = self.get_link(peer.group)
        if isinstance(message, messages.Reply):
            return self._receive_reply(peer, link, message)
        self._request_flush()
        if isinstance(message, messages.Status):
            self._receive_status(peer, link, message, len(payload))
        elif self.repairs is None or not self._has_incarnation():
            return
        elif isinstance(message, messages.RecoveryAnswer):
            self.repairs.add_answer(link.name, message)
        elif message.section == "recovery":
            report = self.repairs.poll_request(link.name, message.cursor, self._now_ms)
            page = messages.HistoryPage(
                self._get_position(link),
                message.query_id,
                is_last=report is not None,
                rollback_id=self.machine.state.rollback_id,
                problems=report.problems if report else (),
                notices=report.notices if report else (),
            )
            self._history_pages.append((peer, encode(page)))
        else:
            self._receive_history_query(peer, link, message)

    def receive_from_replica(self, name: str, payload: bytes) -> None:
        self._request_flush()
        message = _decode_group_message(payload)
        if isinstance(message, SliceCall):
            self._slice_caller.start_slice(name, message, self._now_ms)
        elif isinstance(message, assembly.Order):
            self._collector.add_order(message, self._now_ms)
        elif isinstance(message, collection.Slice):
            self._collector.add_slice(name, message, self._now_ms)
        elif (driver := self.driver) is None:
            return
        elif isinstance(message, collection.OrderFailure):
            driver.assemblies.fail_order(message.call_id, message.collector, self._now_ms)
        elif isinstance(message, collection.Documents):
            driver.followers.record_progress(name, self._now_ms)
            driver.finish_assembly(message.call_id, message.documents)
        else:
            driver.followers.record_progress(name, self._now_ms)
            members, accepts_reply = self.machine.state.sites, driver.caller.accepts_relayed_reply
            for site, reply in message.replies:
                if site in members and accepts_reply(link := self.get_link(site), reply):
                    self._record_reply(driver, link, reply)

    def flush(self) -> list[tuple[Peer, bytes]]:
        has_reply, self._has_reply = self._has_reply, False
        if has_reply and self._now_ms < self._deadline_ms:
            return []
        output = self._take_messages()
        self._deadline_ms = self._compute_deadline_ms()
        return output

    def _request_flush(self) -> None:
        self._deadline_ms = -math.inf

    def _take_messages(self) -> list[tuple[Peer, bytes]]:
        output = [] if self.repairs is None else self.repairs.flush(self._now_ms)
        self._submissions.flush(self.machine.state, self._now_ms)
        self._collector.fail_overdue_orders(self._now_ms)
        output += self._slice_caller.take_messages(self._now_ms)
        if self.driver is None or not self._has_incarnation():
            return output
        output += self._history_pages
        self._history_pages.clear()
        if self._unacknowledged:
            output += self._flush_acknowledgements(self.driver)
        return output + self.driver.flush()

    def _receive_reply(self, peer: Peer, link: Link, reply: messages.Reply) -> None:
        self._has_reply = True
        if is_relayed := self._slice_caller.add_reply(link.name, reply, self._now_ms):
            self._deadline_ms = min(self._deadline_ms, self._slice_caller.deadline_ms)
        if self.driver is not None and not is_relayed:
            if reply.position is not None:  # A failure returns without the site's work.
                max_delay_ms = link.min_round_trip_ms / 2
                link.replies.record_reply(peer, reply.call_id, max_delay_ms, self._now_ms)
            self._record_reply(self.driver, link, reply)
        elif isinstance(answer := reply.answer, messages.Committed) and answer.sealed:
            self._collector.add_reply(link.name, reply.call_id, answer.sealed, self._now_ms)

    def _record_reply(self, driver: Driver, link: Link, reply: messages.Reply) -> None:
        position, answer = reply.position, reply.answer
        if position is not None:
            link.record_position(position)
        caller = driver.caller
        if (call_round := caller.rounds.get(reply.call_id)) and link in call_round.unanswered:
            caller.record_reply(link, reply, self._now_ms)
            driver.receive_answer(link, reply.call_id, answer)
            if link in call_round.unanswered or not call_round.unanswered:
                self._request_flush()  # The call has failed, or the round has ended.
            elif caller.deadline_ms < self._deadline_ms:
                self._deadline_ms = caller.deadline_ms

    def _receive_status(
        self, peer: Peer, link: Link, status: messages.Status, size_bytes: int
    ) -> None:
        self._collector.remove_expired_replies(link.name, self._now_ms)
        previous = (link.peer, link.term, link.leader_nonce, link.fence_id)
        was_up, was_disk_full = link.is_up(self._now_ms), link.is_disk_full
        if not link.accept_status(peer, status, self._now_ms):
            return
        if self.driver is None:
            return
        is_unchanged = previous == (peer, status.term, status.leader_nonce, link.fence_id)
        is_unchanged &= was_disk_full == link.is_disk_full
        if status.is_serving and not (was_up and is_unchanged):
            self.driver.on_link_up(link)
        if not self._site_checks.check_position(link, status, self._now_ms):
            return
        self._unacknowledged[link] = self._site_offer_versions[link.name] = status.offer_version
        self._skip_site_attempts(link)
        self._repeat_revocations(link, status.lost_revocation_ids)
        self._record_versions(link)
        self._record_event(link, status, size_bytes)
        self._site_checks.confirm_site(link, status, self._now_ms)

    def _record_versions(self, link: Link) -> None:
        versions = {
            link.name: link.protocol_version,
            messages.COORDINATOR_GROUP: self._group.protocol_version,
        }
        for group, version in versions.items():
            is_changed = version != get_group_version(self.machine.state, group)
            if is_changed and link.take_log_credit(0, self._now_ms):
                self._propose(commands.RecordGroupVersion(group, version))

    def _record_event(self, link: Link, status: messages.Status, size_bytes: int) -> None:
        event, logged_number = status.event, self.machine.state.sites[link.name].event_number
        if event is None or event.number <= self._proposed_events.get(link.name, logged_number):
            return
        if size_bytes <= MAX_EVENT_BYTES and link.take_log_credit(size_bytes, self._now_ms):
            # If the site is rolled back before this entry applies, its next call must show that.
            link.record_position(event.position)
            self._proposed_events[link.name] = event.number
            self._event_waiters.setdefault(link.name, [])
            self._propose(commands.RecordSiteEvent(link.name, event))

    def _has_incarnation(self) -> bool:
        """Until that entry is applied, the state can lack this leader's segment, and an epoch."""
        return self.machine.state.incarnation_term >= self._group.term

    def _repeat_revocations(self, link: Link, revocation_ids: tuple[bytes, ...]) -> None:
        if revocation_ids == link.checked_revocation_ids or not self._has_incarnation():
            return
        if link.take_log_credit(sum(map(len, revocation_ids)), self._now_ms):
            link.checked_revocation_ids = revocation_ids
            if lost_ids := select_lost_ids(self.machine.state, revocation_ids):
                self.submit(commands.RecordLostRevocations(lost_ids), lambda _: None)

    def _request_confirmations(self, release_id: bytes) -> None:
        """Have some sites log the position of a cancellation now; see `is_sequence_logged`."""
        sites = self.machine.admission.cancellations.list_confirming_sites(release_id)
        links = (link for link in map(self.get_link, sites) if link.is_up(self._now_ms))
        for link in islice(links, CONFIRMATION_COUNT):
            link.needs_early_status = True
            self._unacknowledged[link] = self._site_offer_versions.get(link.name, 0)

    def _acknowledge_all_sites(self) -> None:
        self._unacknowledged |= dict.fromkeys(map(self.get_link, self.machine.state.sites), 0)

    def _skip_site_attempts(self, link: Link) -> None:
        # Only after a rollback here. Sites refuse every number that they have closed.
        if link.last_attempt > self.machine.state.last_attempt:
            limit = numbering.get_max_reported_attempt(self._get_time_ms())
            if link.last_attempt <= limit and link.take_log_credit(0, self._now_ms):
                self._start_incarnation(link.last_attempt)

    def _start_incarnation(self, highest_attempt: int) -> None:
        entry = numbering.create_incarnation_entry(self._group.term, highest_attempt, self._origin)
        self._propose(entry)

    def _receive_history_query(self, peer: Peer, link: Link, query: messages.HistoryQuery) -> None:
        def answer_query() -> None:
            if link.name in self._event_waiters:  # The page's position would cover that event.
                return self._event_waiters[link.name].append(answer_query)
            self._history_query_counts[link.name] -= 1
            run = self.repairs and self.repairs.run
            if query.is_restoring and run and link.name in run.answered_sites:
                return  # The run can still log charges that the site has lost. The steward retries.
            if self.driver is not None and link.name in self.machine.state.sites:
                position = self._get_position(link)
                staged = scan_staged_requests(self.machine, link.name, query.cursor)
                page = read_history(self.machine, link.name, position, query, self.signer, staged)
                state = self.machine.state
                page = replace(page, rollback_id=state.rollback_id, epoch=state.epoch)
                self._history_pages.append((peer, encode(page)))
                self._request_flush()

        if not self.driver or self._history_query_counts[link.name] >= MAX_PENDING_QUERIES_PER_SITE:
            return
        if (query.section, query.cursor, query.is_restoring) != ("open", 0, True):
            self._history_query_counts[link.name] += 1
            # Without the read barrier, a deposed leader would omit the latest charges.
            self._group.request_read(answer_query)
        elif link.take_log_credit(0, self._now_ms):
            self._history_query_counts[link.name] += 1
            # Otherwise a vote that the site has lost could decide an attempt that the page omits.
            self.submit(commands.VoidVotes(link.name), lambda _: answer_query())

    def _flush_acknowledgements(self, driver: Driver) -> list[tuple[Peer, bytes]]:
        state, registry, floors = (
            self.machine.state,
            self.machine.registry,
            driver.queue.get_floors(),
        )
        oldest_versions = self.machine.get_oldest_roster_versions()
        get_sparse_floor = cache(partial(numbering.create_sparse_floor, state))
        output = []
        for link, offer_version in self._unacknowledged.items():
            if link.peer is not None:
                site, has_offers = state.sites[link.name], offer_version == state.offer_version
                is_checked = not state.needs_report(link.name)
                has_offers &= is_checked
                # A site's own rollback can lose its fence.
                is_fenced = is_checked and link.fence_id == state.fence_id
                has_sparse_floor = link.needs_sparse_floor and is_checked
                schema_range, link.schema_range = link.schema_range, None
                part = read_requested_schema(self.machine, schema_range) if schema_range else None
                offers = None if has_offers else registry.get_offers(link.name)
                acknowledgement = messages.Acknowledgement(
                    self._get_position(link),
                    site.event_number,
                    oldest_versions,
                    state.offer_version,
                    offers,
                    floors,
                    link.take_status_delay_ms(self._now_ms),
                    schema_part=part,
                    revocation_ids=() if has_offers else tuple(state.revocation_ids),
                    rollback_id=state.rollback_id,
                    is_cold_start=bool(state.get_open_check() or state.skipped_sites),
                    site_rollback_id=link.rollback_id,
                    sparse_floor=get_sparse_floor() if has_sparse_floor else None,
                    log_position=self._site_checks.get_signed_position(),
                    replaced_position=self._site_checks.get_replaced_position(link),
                    needs_report=not is_fenced,
                    outcomes=self._take_outcomes(link),
                    catalogue_size=state.catalogue_size,
                    protocol_version=self._group.protocol_version,
                    leader_nonce=link.leader_nonce,
                    cancellations=self._site_checks.sign_unlogged_cancellations(link),
                )
                if link.record_acknowledgement(acknowledgement, self._now_ms):
                    output.append((link.peer, encode(acknowledgement)))
        self._unacknowledged.clear()
        return output

    def _take_outcomes(self, link: Link) -> tuple[messages.AttemptOutcome, ...]:
        questions, link.unresolved_attempts = link.unresolved_attempts, ()
        if not questions or self.machine.state.select_suspended_sites([link.name]):
            return ()
        find_outcome = self.machine.admission.decisions.find_outcome
        outcomes = filter(None, (find_outcome(link.name, question) for question in questions))
        return tuple(
            replace(item, decision=item.decision and self.signer.sign_decision(item.decision))
            for item in outcomes
        )

    def _get_position(self, link: Link) -> messages.Position | None:
        logged = self.machine.state.sites[link.name].position
        if link.position is None or (logged and logged.sequence >= link.position.sequence):
            return logged
        return link.position

    def _notify_event_waiters(self, site: str) -> None:
        for callback in self._event_waiters.pop(site, ()):
            callback()

    def _notify_watchers(self) -> None:
        closed_ids, self._closed_ids = self._closed_ids, []
        for release_id in closed_ids:
            for callback in list(self._watchers.pop(release_id, ())):
                callback()

    def get_link(self, site: str) -> Link:
        link = self._links.get(site)
        if link is None:
            link = self._links[site] = Link(site, len(self._links))
        return link

    def _propose(self, entry: commands.AnyEntry) -> None:
        self._group.propose(encode(entry))
