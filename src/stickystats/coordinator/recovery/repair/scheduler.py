"""Runs one repair at a time: for the sites that an epoch awaits, and for those who ask for one."""

import logging
import math
from dataclasses import dataclass

from stickystats.consensus.interface import Peer
from stickystats.coordinator.recovery.documents import DocumentCollector
from stickystats.coordinator.recovery.epoch import list_opening_datasets
from stickystats.coordinator.recovery.repair.cancellations import copy_cancellations
from stickystats.coordinator.recovery.repair.datasets import copy_datasets
from stickystats.coordinator.recovery.repair.releases import ReleaseCopier
from stickystats.coordinator.recovery.repair.run import (
    CONNECTION_TIMEOUT_MS,
    RESEND_TIMEOUT_MS,
    LeaderServices,
    RepairError,
    RepairRun,
    create_run_id,
)
from stickystats.coordinator.recovery.repair.status import list_repair_problems
from stickystats.coordinator.recovery.repair.tasks import Task
from stickystats.coordinator.state.archive import Unpublished
from stickystats.coordinator.state.commands import FinishRepair
from stickystats.coordinator.state.model import describe_sites
from stickystats.protocol.messages import RecoveryAnswer
from stickystats.protocol.repair_messages import RepairReport

logger = logging.getLogger(__name__)

TICK_MS = 100.0
POLL_TIMEOUT_MS = 15_000.0  # A request that nobody has polled for this long is dropped.
MAX_PENDING_REQUESTS = 4  # Per site. A further one is accepted once one of them has its report.


@dataclass(slots=True)
class _Request:
    site: str
    polled_ms: float
    report: RepairReport | None = None


class RepairScheduler:
    """Lives for one term of leadership, for which `nonce` is unique."""

    def __init__(self, services: LeaderServices, nonce: bytes) -> None:
        self._services = services
        self._state = services.machine.state
        self._nonce = nonce
        self._run_count = 0
        self._requests: dict[tuple[str, int], _Request] = {}  # By site and request id.
        self._task: Task[None] | None = None
        self._epoch = self._site_count = 0  # When `_due_sites` was computed.
        self._awaited_sites: list[str] = []  # Likewise.
        self._due_sites: list[str] = []  # Each starts a run as soon as it is ready.
        self._truncated_epoch: int | None = None  # Of the latest run that left commits unread.
        self._delay_ms = self._checked_ms = 0.0  # See `_find_delaying_sites`.
        self.run: RepairRun | None = None
        self.documents = DocumentCollector(services, nonce)
        self._deadline_ms = math.inf

    @property
    def deadline_ms(self) -> float:
        return min(self._deadline_ms, self.documents.deadline_ms)

    def add_answer(self, site: str, answer: RecoveryAnswer) -> None:
        for run in filter(None, (self.run, self.documents.run)):
            run.add_answer(site, answer)

    def poll_request(self, site: str, request_id: int, now_ms: float) -> RepairReport | None:
        """Repair from the whole history of `site`, or of every site if it is empty.

        A new `request_id` waits for the next run. Return `None` until that has finished.
        """
        if (request := self._requests.get((site, request_id))) is None:
            pending_sites = [item.site for item in self._requests.values() if item.report is None]
            if pending_sites.count(site) >= MAX_PENDING_REQUESTS:
                return None
            request = self._requests[site, request_id] = _Request(site, now_ms)
            self._deadline_ms = now_ms
        request.polled_ms = now_ms
        return request.report

    def list_problems(self) -> list[str]:
        problems = list(list_repair_problems(self._services.machine, self.run))
        if self._state.awaited_documents and (run := self.documents.finished_run):
            problems += run.create_report("").problems
        return problems

    def flush(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        return self._continue_repair(now_ms) + self.documents.flush(now_ms)

    def _continue_repair(self, now_ms: float) -> list[tuple[Peer, bytes]]:
        has_new_site = self.run is None and (
            self._site_count != len(self._state.sites)
            or self._awaited_sites != self._state.awaited_sites
        )
        # The answers of a run from an earlier epoch can predate the new fence.
        if self._epoch != self._state.epoch or has_new_site:
            self._reset_run()
        excluded_sites = self._find_delaying_sites(now_ms)
        if excluded_sites:
            self._reset_run()
        for key, request in list(self._requests.items()):
            if now_ms - request.polled_ms >= POLL_TIMEOUT_MS:
                del self._requests[key]
        if self.run is None and (
            any(request.report is None for request in self._requests.values())
            or any(self._is_site_ready(site, now_ms) for site in self._due_sites)
        ):
            self._run_count += 1
            run_id = create_run_id("repair", self._nonce, self._run_count)
            self.run = RepairRun(self._services, run_id, now_ms)
            self._task = self._run_repair(self.run, excluded_sites)
            self._delay_ms, self._checked_ms = 0.0, now_ms
        if (run := self.run) is None or self._task is None:
            self._deadline_ms = math.inf
            return []
        run.now_ms, run.output, run.is_runnable = now_ms, [], False
        try:
            next(self._task)
        except StopIteration:
            self._reset_run()
        self._deadline_ms = now_ms if run.is_runnable else now_ms + TICK_MS
        return run.output

    def _reset_run(self) -> None:
        state = self._state
        self.run = self._task = None
        self._epoch, self._site_count = state.epoch, len(state.sites)
        self._awaited_sites = state.awaited_sites.copy()
        unrepaired_sites = [site for site in state.sites if state.needs_repair(site)]
        self._due_sites = sorted(state.sites.keys() & {*unrepaired_sites, *state.awaited_sites})

    def _find_delaying_sites(self, now_ms: float) -> set[str]:
        """Return the sites outside every roster, once they have kept a member waiting too long."""
        if self.run is None or (elapsed_ms := now_ms - self._checked_ms) < TICK_MS:
            return set()
        self._checked_ms, get_roster = now_ms, self.run.machine.archive.get_roster
        ids = (item.proposed_roster_id or item.roster_id for item in self._state.datasets.values())
        members = {site for roster in map(get_roster, ids) for site in roster.site_names}
        awaited_sites = self.run.list_awaited_sites()
        if awaited_sites and members.isdisjoint(awaited_sites):
            unrepaired = filter(self._state.needs_repair, members)
            if any(self._is_site_ready(site, now_ms) for site in unrepaired):
                self._delay_ms += elapsed_ms
        is_exceeded = self._delay_ms >= CONNECTION_TIMEOUT_MS
        return self._state.sites.keys() - members if is_exceeded else set()

    def _is_site_ready(self, site: str, now_ms: float) -> bool:
        """Return whether the site is fenced, and the log has its latest view."""
        link, record = self._services.get_link(site), self._state.sites[site]
        is_current = link.is_up(now_ms) and link.event_number <= record.event_number
        return is_current and site not in self._state.outdated_sites

    def _run_repair(self, run: RepairRun, excluded_sites: set[str]) -> Task[None]:
        state, get_roster = self._state, run.machine.archive.get_roster
        joined_sites = [name for name, record in state.sites.items() if record.authority]
        # A document needs all of its sites at once, and they reconnect at nearly the same time.
        expected_sites = {site for site in joined_sites if self._services.get_link(site).replicas}
        for dataset in state.datasets.values():
            expected_sites.update(get_roster(dataset.roster_id).site_names)
        expected_sites -= excluded_sites
        yield from run.wait_until(
            lambda: all(self._is_site_ready(site, run.now_ms) for site in expected_sites),
            CONNECTION_TIMEOUT_MS,
        )
        requests = [request for request in self._requests.values() if request.report is None]
        requests = [] if excluded_sites else requests  # The next run has every site again.
        requested_sites = {request.site for request in requests}
        if "" in requested_sites:
            requested_sites = set(joined_sites)
        ready_sites = [
            site
            for site in sorted(state.sites.keys() - excluded_sites)
            if self._is_site_ready(site, run.now_ms)
            or (
                site in requested_sites and state.is_site_recovered(site)
            )  # Its status can be late.
        ]
        for site in sorted(requested_sites.difference(ready_sites)):
            run.fail_site(site, "must be connected and serving")
        sites = sorted(requested_sites.union(self._due_sites).intersection(ready_sites))
        try:
            yield from copy_datasets(run, sites)
            copier = ReleaseCopier(run, bool(requests), self._truncated_epoch == state.epoch)
            yield from copier.copy_releases(sites, ready_sites)
            if copier.is_truncated:
                self._truncated_epoch = state.epoch
            yield from copy_cancellations(run, sites)
            finished_sites = tuple(site for site in sites if site not in run.failed_sites)
            failures = copier.list_changed_failures()
            if not set(finished_sites).isdisjoint(self._due_sites):
                awaited_sites = tuple(sorted(copier.awaited_sites))
                command = FinishRepair(state.epoch, finished_sites, awaited_sites, failures)
                yield from run.submit_command(command)
            elif failures:
                yield from run.submit_command(FinishRepair(state.epoch, (), (), failures))
        except RepairError as error:
            for site in sites:
                run.fail_site(site, f"is not repaired: {error}")
        if requests:
            yield from self._wait_for_documents(run)
        report = run.create_report("")
        for line in report.problems + report.notices:
            logger.warning("repair incomplete", extra={"reason": line})
        for request in requests:
            request.report = run.create_report(request.site)
        run.queried_sites = []
        # A failed site can be ready, and would start the next run at once.
        yield from run.wait_until(lambda: not run.failed_sites, RESEND_TIMEOUT_MS)

    def _wait_for_documents(self, run: RepairRun) -> Task[None]:
        """Add what still lacks a document to the report of `run`."""
        state, documents, get_roster = self._state, self.documents, run.machine.archive.get_roster
        run.answered_sites, run.queried_sites = set(), []  # It logs no further charge.
        yield from run.wait_until(lambda: not list_opening_datasets(run.machine), math.inf)
        for name, dataset in state.datasets.items():
            if dataset.staged_key and (sites := run.machine.registry.list_outdated_sites(name)):
                cause = (
                    f"the lost releases of {name!r} are not recovered: these sites must be "
                    f"connected and serving: {describe_sites(sites)}"
                )
                run.add_problem(get_roster(dataset.roster_id).site_names, cause)
        documents.request_run()
        yield from run.wait_until(
            lambda: documents.finished_run or not (documents.run or state.awaited_documents),
            math.inf,
        )
        if documents.finished_run is not None:
            run.add_report(documents.finished_run)
        for roster_id, start in state.awaited_documents.items():
            if sites := documents.list_absent_sites(roster_id, run.now_ms):
                archive = run.machine.archive
                releases = (
                    archive.get_release(key)
                    for _, key in archive.scan_awaited_documents(roster_id, start)
                )
                count = sum(isinstance(it, Unpublished) and not it.dropped_sites for it in releases)
                cause = f"these sites must be connected and serving: {describe_sites(sites)}"
                if count:
                    run.add_problem(get_roster(roster_id).site_names, cause, count)
