"""One repair, or one collection of documents, at the coordinator's leader.

It is a generator that is resumed until it returns. None of it is replicated. Every step is
idempotent, so a new leader starts again.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from itertools import chain
from typing import TypeVar

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.recovery.repair.tasks import Task
from stickystats.coordinator.state.commands import Command
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import MAX_DETAIL_LENGTH, Outcome
from stickystats.protocol import messages
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.messages import Position, encode
from stickystats.protocol.repair_messages import Query, RepairReport
from stickystats.query.identity import hash_fields

RESEND_TIMEOUT_MS = 1000.0
QUERY_TIMEOUT_MS = 30_000.0  # For a connected site, even if its status is late, as under load.
CONNECTION_TIMEOUT_MS = 5000.0
RUN_ID_BYTES = 20
MAX_REPORT_LINES = 20  # Of each kind.

T = TypeVar("T")


def create_run_id(kind: str, nonce: bytes, run_count: int) -> bytes:
    return hash_fields(kind, nonce, run_count.to_bytes(8))[:RUN_ID_BYTES]


class RepairError(Exception):
    """Something cannot be copied now. The message is for a steward or the operator."""


@dataclass(frozen=True)
class LeaderServices:
    machine: CoordinatorMachine
    signer: Signer
    get_link: Callable[[str], Link]
    get_position: Callable[[Link], Position | None]
    submit_command: Callable[[Command, Callable[[Outcome], None]], object]
    start_assembly: Callable[[BatchJob], None]
    get_time_ms: Callable[[], int]


class RepairRun:
    """`run_id` is the prefix of the ids of its queries and assembly jobs."""

    def __init__(self, services: LeaderServices, run_id: bytes, now_ms: float) -> None:
        self._run_id = run_id
        self._call_count = 0
        # By the id of each open query: the answer of each of its sites, or `None` so far.
        self._answers: dict[bytes, dict[str, bytes | None]] = {}
        self._documents: dict[bytes, dict[int, bytes]] = {}  # By the id of each open assembly.
        self._problems: dict[str, Counter[str]] = {}  # Release counts, by cause and site.
        self._notices: dict[str, None] = {}
        self.services = services
        self.machine = services.machine
        self.now_ms = now_ms
        self.output: list[tuple[Peer, bytes]] = []
        self.is_runnable = False  # The run has yielded although it waits for nothing.
        self.failed_sites: set[str] = set()  # They get no further query in this run.
        self.answered_sites: set[str] = set()
        self.queried_sites: list[str] = []  # Those for which the run waits now.

    def add_problem(self, sites: Iterable[str], cause: str, release_count: int = 0) -> None:
        """Record what another run can solve, once somebody has removed `cause`."""
        self._problems.setdefault(cause, Counter()).update(dict.fromkeys(sites, release_count))
        self._problems[cause][""] += release_count

    def add_notice(self, notice: str) -> None:
        """Record what no repair can recover."""
        if len(self._notices) < MAX_REPORT_LINES:
            self._notices[notice[:MAX_DETAIL_LENGTH]] = None

    def add_report(self, other: "RepairRun") -> None:
        self._problems |= other._problems
        self._notices |= other._notices

    def create_report(self, site: str) -> RepairReport:
        """Return the problems that concern `site`, or all of them if it is empty."""
        problems = [
            f"{counts[site]:,} releases are not recovered: {cause}" if counts[site] else cause
            for cause, counts in self._problems.items()
            if site in counts
        ]
        lines = tuple(problem[:MAX_DETAIL_LENGTH] for problem in problems[:MAX_REPORT_LINES])
        return RepairReport(lines, tuple(self._notices))

    def add_answer(self, site: str, answer: messages.RecoveryAnswer) -> None:
        if site in (answers := self._answers.get(answer.query_id, {})):
            self.services.get_link(site).record_position(answer.position)
            answers[site] = answer.body
            self.answered_sites.add(site)

    def list_awaited_sites(self) -> list[str]:
        unanswered_sites = chain.from_iterable(map(_list_unanswered_sites, self._answers.values()))
        return list(dict.fromkeys(unanswered_sites)) or self.queried_sites

    def add_documents(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        if call_id in self._documents:
            self._documents[call_id] |= documents

    def flush_output(self) -> Task[None]:
        """Let the event loop send `output` and handle its input, before a long computation."""
        self.is_runnable = True
        yield

    def wait_until(self, predicate: Callable[[], object], timeout_ms: float) -> Task[None]:
        deadline_ms = self.now_ms + timeout_ms
        while not predicate() and self.now_ms < deadline_ms:
            yield

    def query_site(self, site: str, query: Query, answer_type: type[T]) -> Task[T]:
        answers = yield from self.query_sites({site: query}, answer_type)
        if site not in answers:
            raise RepairError(f"{site} must be connected and serving")
        return answers[site]

    def query_sites(self, queries: Mapping[str, Query], answer_type: type[T]) -> Task[dict[str, T]]:
        """Return the valid answers. Every other site is added to `failed_sites`."""
        query_id, start_ms, connected_ms = self._start_call(), self.now_ms, self.now_ms
        bodies = dict.fromkeys(site for site in queries if site not in self.failed_sites)
        self._answers[query_id] = bodies
        while links := list(map(self.services.get_link, _list_unanswered_sites(bodies))):
            self.queried_sites = [link.name for link in links]
            if any(map(self._is_connected, links)):
                connected_ms = self.now_ms
            if self.now_ms >= min(
                start_ms + QUERY_TIMEOUT_MS, connected_ms + CONNECTION_TIMEOUT_MS
            ):
                break
            for link in links:
                position, body = self.services.get_position(link), encode(queries[link.name])
                if link.peer is not None:
                    message = messages.RecoveryQuery(position, query_id, body)
                    self.output.append((link.peer, encode(message)))
            yield from self.wait_until(lambda: None not in bodies.values(), RESEND_TIMEOUT_MS)
        answers = {}
        for site, answer in self._answers.pop(query_id).items():
            if answer is None:
                self.fail_site(site, "must be connected and serving")
                continue
            try:
                answers[site] = msgspec.msgpack.decode(answer, type=answer_type)
            except messages.DECODE_ERRORS as error:
                self.fail_site(site, f"sent an invalid answer: {str(error)[:200]}")
        return answers

    def fail_site(self, site: str, cause: str) -> None:
        self.failed_sites.add(site)
        self.add_problem([site], f"{site} {cause}")

    def submit_command(self, command: Command, reporting_site: str | None = None) -> Task[None]:
        """A command that only `reporting_site` has caused waits for that site's log credit."""
        self.queried_sites = []
        if reporting_site is not None:
            link, size_bytes = self.services.get_link(reporting_site), len(encode(command))
            self.queried_sites = [reporting_site]
            while not link.take_log_credit(size_bytes, self.now_ms):
                yield
        outcomes: list[Outcome] = []
        self.services.submit_command(command, outcomes.append)
        while not outcomes:
            yield
        if outcomes[0].refusal is not None:
            raise RepairError(outcomes[0].refusal.detail)

    def assemble_documents(
        self, jobs: list[AssemblyJob], replies: list[bytes]
    ) -> Task[list[bytes]]:
        """Return the stored documents. An empty one has failed."""
        self.queried_sites = []
        call_id = self._start_call()
        self._documents[call_id] = {}
        self.services.start_assembly(BatchJob(call_id, jobs, replies))
        while len(self._documents[call_id]) < len(jobs):
            yield
        documents = self._documents.pop(call_id)
        return [documents[index] for index in range(len(jobs))]

    def _is_connected(self, link: Link) -> bool:
        """A late status is tolerated only of a member whose next one would not start a run.

        It is not while a site's restore waits for this run to end.
        """
        if link.is_up(self.now_ms):
            return True
        state, get_roster = self.machine.state, self.machine.archive.get_roster
        is_member = any(
            link.name in get_roster(dataset.proposed_roster_id or dataset.roster_id).site_names
            for dataset in state.datasets.values()
        )
        links = (link, *map(self.services.get_link, self.answered_sites))
        is_tolerated = is_member and not state.needs_repair(link.name)
        return is_tolerated and bool(link.replicas) and all(item.is_serving for item in links)

    def _start_call(self) -> bytes:
        self._call_count += 1
        return self._run_id + self._call_count.to_bytes(8)


def _list_unanswered_sites(answers: dict[str, bytes | None]) -> list[str]:
    return [site for site, answer in answers.items() if answer is None]
