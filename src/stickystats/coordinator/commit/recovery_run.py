"""One recovery at the coordinator's leader, as a generator that is resumed until it returns.

None of it is replicated. Every step can be repeated, so a new leader simply starts again.
"""

from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from stickystats.consensus.interface import Peer
from stickystats.coordinator.commit.links import Link
from stickystats.coordinator.state.commands import Command
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import MAX_DETAIL_LENGTH, Outcome, describe_sites
from stickystats.protocol import messages
from stickystats.protocol.batch import BatchJob
from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.messages import Position, encode
from stickystats.protocol.recovery import Query

RESEND_TIMEOUT_MS = 1000.0
QUERY_TIMEOUT_MS = 30_000.0
CONNECTION_TIMEOUT_MS = 5000.0
MAX_PROBLEMS = 20

T = TypeVar("T")
Task = Generator[None, None, T]


class RecoveryError(Exception):
    """Something cannot be recovered now. The message is for the steward."""


@dataclass(frozen=True)
class LeaderServices:
    machine: CoordinatorMachine
    get_link: Callable[[str], Link]
    get_position: Callable[[Link], Position | None]
    submit_command: Callable[[Command, Callable[[Outcome], None]], object]
    start_assembly: Callable[[BatchJob], None]


class RecoveryRun:
    """`run_id` is the prefix of the ids of its queries and assembly jobs."""

    def __init__(self, services: LeaderServices, run_id: bytes, now_ms: float) -> None:
        self._services = services
        self._call_count = 0
        self._call_id = b""
        self._answers: dict[str, bytes] = {}  # To `_call_id`, by site.
        self._documents: dict[int, bytes] = {}
        self.run_id = run_id
        self.machine = services.machine
        self.get_link = services.get_link
        self.now_ms = now_ms
        self.output: list[tuple[Peer, bytes]] = []
        self.problems: list[str] = []
        self.is_incomplete = False

    def add_problem(self, problem: str, is_incomplete: bool = True) -> None:
        """`is_incomplete` is False if no later report of a site can solve `problem`."""
        self.is_incomplete |= is_incomplete
        problem = problem[:MAX_DETAIL_LENGTH]
        if problem not in self.problems and len(self.problems) < MAX_PROBLEMS:
            self.problems.append(problem)

    def add_answer(self, site: str, answer: messages.RecoveryAnswer) -> None:
        if answer.query_id == self._call_id:
            self.get_link(site).record_position(answer.position)
            self._answers[site] = answer.body

    def add_documents(self, call_id: bytes, documents: dict[int, bytes]) -> None:
        if call_id == self._call_id:
            self._documents |= documents

    def wait_until(self, predicate: Callable[[], object], timeout_ms: float) -> Task[None]:
        deadline_ms = self.now_ms + timeout_ms
        while not predicate() and self.now_ms < deadline_ms:
            yield

    def query_site(self, site: str, query: Query, answer_type: type[T]) -> Task[T]:
        return (yield from self.query_sites({site: query}, answer_type))[site]

    def query_sites(self, queries: Mapping[str, Query], answer_type: type[T]) -> Task[dict[str, T]]:
        """A connected site gets `QUERY_TIMEOUT_MS` even if its status is late, as under load."""
        query_id, start_ms, connected_ms = self._start_call(), self.now_ms, self.now_ms
        while links := [self.get_link(site) for site in queries if site not in self._answers]:
            if all(link.replicas and link.is_serving for link in links):
                connected_ms = self.now_ms
            deadline_ms = min(start_ms + QUERY_TIMEOUT_MS, connected_ms + CONNECTION_TIMEOUT_MS)
            if self.now_ms >= deadline_ms:
                names = describe_sites([link.name for link in links])
                raise RecoveryError(f"these sites must be connected and serving: {names}")
            for link in links:
                position, body = self._services.get_position(link), encode(queries[link.name])
                if link.peer is not None:
                    message = messages.RecoveryQuery(position, query_id, body)
                    self.output.append((link.peer, encode(message)))
            yield from self.wait_until(
                lambda: self._answers.keys() >= queries.keys(), RESEND_TIMEOUT_MS
            )
        return {site: _decode_answer(site, self._answers[site], answer_type) for site in queries}

    def submit_command(self, command: Command, reporting_site: str | None = None) -> Task[None]:
        """A command that rests on the word of `reporting_site` waits for that site's log credit."""
        if reporting_site is not None:
            link, size_bytes = self.get_link(reporting_site), len(encode(command))
            while not link.take_log_credit(size_bytes, self.now_ms):
                yield
        outcomes: list[Outcome] = []
        self._services.submit_command(command, outcomes.append)
        while not outcomes:
            yield
        if outcomes[0].refusal is not None:
            raise RecoveryError(outcomes[0].refusal.detail)

    def assemble_documents(
        self, jobs: list[AssemblyJob], replies: list[bytes]
    ) -> Task[list[bytes]]:
        """Return the stored documents. An empty one has failed."""
        self._services.start_assembly(BatchJob(self._start_call(), jobs, replies))
        while len(self._documents) < len(jobs):
            yield
        return [self._documents[index] for index in range(len(jobs))]

    def _start_call(self) -> bytes:
        self._call_count += 1
        self._call_id = self.run_id + self._call_count.to_bytes(8)
        self._answers, self._documents = {}, {}
        return self._call_id


def _decode_answer(site: str, body: bytes, answer_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(body, type=answer_type)
    except messages.DECODE_ERRORS as error:
        raise RecoveryError(f"{site} sent an invalid answer: {str(error)[:200]}") from None
