"""Awaitable access to the sans-IO coordinator: read barriers, submissions and long-polls."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection
from typing import Any

from stickystats.coordinator.api.disk_limits import create_disk_problem, is_command_refused
from stickystats.coordinator.api.limits import RateLimiter
from stickystats.coordinator.api.responses import Problem, convert_refusal
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.coordinator.state.commands import Admit, Call, Command
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Outcome
from stickystats.runtime.host import Host

# Longer than an election, so that a failover delays a call instead of failing it.
QUORUM_TIMEOUT_S = 3.0
SUBMISSION_TIMEOUT_S = 5.0
RECOVERY_TIMEOUT_S = 0.5
COLD_START_TIMEOUT_S = 3.0
RECOVERY_POLL_INTERVAL_S = 0.02
MAX_OUTSTANDING_BARRIERS = 4096
MAX_LONG_POLLS = 20_000
# Each barrier costs the leader a round of messages, so frequent readers wait for a shared one.
BARRIERS_PER_S = 500
BARRIER_BURST = 16
MIN_TIMER_DELAY_S = 0.001  # uvloop rounds a shorter delay to zero.
# A log entry waits for those before it, so each replica spaces its large admissions at this rate.
LARGE_ADMISSION_BYTES_PER_S = 4 << 20
MIN_LARGE_ADMISSION_BYTES = 256 << 10
MAX_ADMISSION_WAIT_S = 16.0  # So at most 64 MiB wait.
COLD_START_MESSAGE = (
    "the coordinator has rebooted, so administrators' changes, invitations and new releases wait "
    "until sites have confirmed that it lost no revocation, or the operator runs "
    "`stickystats network confirm-sites`"
)


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def resolve_future(future: asyncio.Future[Any], value: object) -> None:
    if not future.done():
        future.set_result(value)


class Backend:
    def __init__(self, name: str, host: Host[Coordinator]) -> None:
        self.name = name
        self.host = host
        self.is_confirming_token = False  # See `restored_token`.
        # Kept for the handlers: on Python 3.11, each look-up of the loop is a system call.
        self.loop = asyncio.get_running_loop()
        self._next_readers: list[asyncio.Future[bool]] = []
        self._outstanding_barrier_count = 0
        self._fence_id, self._report_deadline_s = b"", 0.0
        self._barrier_limiter = RateLimiter(BARRIERS_PER_S, BARRIER_BURST)
        self._next_large_admission_s = 0.0
        self._long_polls: set[asyncio.Future[bool]] = set()
        self._long_poll_counts: Counter[str | None] = Counter()  # By analyst.

    @property
    def machine(self) -> CoordinatorMachine:
        """A state transfer replaces the machine, so do not keep it across an `await`."""
        return self.host.application.machine

    def has_leader(self) -> bool:
        return self._is_serving() and self.host.group.leader_name is not None

    def is_network_up(self, network_snapshot_id: bytes) -> bool:
        self.host.wake()
        record = self.machine.archive.get_network(network_snapshot_id).record
        coordinator = self.host.application
        return all(
            coordinator.is_site_up(site)
            and record.dataset not in coordinator.get_link(site).blocked_datasets
            for site in record.sites
        )

    async def wait_for_read_barrier(self) -> None:
        """Return once the local state holds everything that was committed before this call."""
        if not self._is_serving():
            await self._wait_for_recovery()
        self._check_own_disk()
        reader: asyncio.Future[bool] = self.loop.create_future()
        if not self._next_readers:
            self.loop.call_soon(self._start_barrier)
        self._next_readers.append(reader)
        if not await reader:
            raise Problem("unavailable", f"{self.name} cannot reach a quorum of coordinators")

    async def wait_for_revocations(self) -> None:
        """As `wait_for_read_barrier`, and while `is_awaiting_sites`."""
        await self.wait_for_read_barrier()
        while self.is_awaiting_sites():
            await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)

    async def wait_for_site_confirmation(self, sites: Collection[str]) -> bool:
        """Return True once one of `sites` would reveal the loss of any entry applied so far."""
        log_sequence = self.machine.state.log_sequence
        deadline_s = self.loop.time() + SUBMISSION_TIMEOUT_S
        while not self.host.application.is_sequence_logged(sites, log_sequence):
            if self.loop.time() >= deadline_s:
                return False
            await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)
        return True

    def is_awaiting_sites(self) -> bool:
        """Once per cold start or rollback, the sites that are up get some time to report."""
        state = self.machine.state
        if state.cold_start is None and all(item.is_open for item in state.datasets.values()):
            return False
        if state.fence_id != self._fence_id:
            self._fence_id = state.fence_id
            self._report_deadline_s = self.loop.time() + COLD_START_TIMEOUT_S
        return self.loop.time() < self._report_deadline_s

    def require_site_reports(self) -> None:
        """Raise `Problem` if a site has not reported since a cold start."""
        if self.machine.state.cold_start is not None:
            raise Problem("unavailable", COLD_START_MESSAGE)

    async def submit_command(self, command: Command, call: Call | None = None) -> Outcome:
        """Replicate `command`, and return its outcome once it is applied on this replica."""
        self._check_own_disk()
        if is_command_refused(command, self.host.group.disk_level):
            raise create_disk_problem()
        if isinstance(command, Admit):
            await self._pace_admission(sum(map(len, command.definitions)))
        future: asyncio.Future[Outcome | None] = self.loop.create_future()
        self.host.wake()
        cancel = self.host.application.submit(
            command, lambda value: resolve_future(future, value), call
        )
        timer = self.loop.call_later(SUBMISSION_TIMEOUT_S, resolve_future, future, None)
        try:
            outcome = await future
        finally:
            timer.cancel()
            cancel()
        if outcome is None:
            raise Problem(
                "unavailable",
                f"no quorum of coordinators saved the request within {SUBMISSION_TIMEOUT_S:g} s; "
                "it may still take effect",
            )
        return outcome

    def _check_own_disk(self) -> None:
        """Send the client to another replica at once, instead of after a timeout."""
        if self.host.is_behind_for_space():
            raise Problem("unavailable", f"the disk of {self.name} is full; use another replica")

    async def _pace_admission(self, size_bytes: int) -> None:
        if size_bytes < MIN_LARGE_ADMISSION_BYTES:
            return
        now_s = self.loop.time()
        if (wait_s := max(0.0, self._next_large_admission_s - now_s)) > MAX_ADMISSION_WAIT_S:
            raise Problem("unavailable", "too many large requests are waiting for admission")
        self._next_large_admission_s = now_s + wait_s + size_bytes / LARGE_ADMISSION_BYTES_PER_S
        await asyncio.sleep(wait_s)

    async def apply_command(self, command: Command, call: Call | None) -> Outcome:
        """As `submit_command`, but raise `Problem` if the command is refused."""
        outcome = await self.submit_command(command, call)
        if outcome.refusal is not None:
            raise convert_refusal(outcome.refusal)
        return outcome

    async def wait_for_release_change(
        self, release_id: bytes, deadline_s: float, analyst: str | None
    ) -> bool:
        """Return whether the open release may have ended; `False` ends the long-poll.

        An `analyst` (`None` for an administrator) holds no more long-polls than remain free.
        """
        own_count = 0 if analyst is None else self._long_poll_counts[analyst]
        timeout_s = deadline_s - self.loop.time()
        if timeout_s <= 0 or own_count >= MAX_LONG_POLLS - len(self._long_polls):
            return False
        future: asyncio.Future[bool] = self.loop.create_future()
        cancel = self.host.application.watch_release(
            release_id, lambda: resolve_future(future, True)
        )
        timer = self.loop.call_later(timeout_s, resolve_future, future, False)
        self._long_polls.add(future)
        self._long_poll_counts[analyst] += 1
        try:
            return await future
        finally:
            self._long_polls.discard(future)
            self._long_poll_counts[analyst] -= 1
            timer.cancel()
            cancel()

    async def check_long_polls(self) -> None:
        """End all long-polls if this replica has lost the quorum: it would never wake them."""
        if not self._long_polls:
            return
        try:
            await self.wait_for_read_barrier()
        except Problem:
            for future in self._long_polls:
                resolve_future(future, False)

    def _is_serving(self) -> bool:
        is_recovering = self.is_confirming_token or self.host.get_state() == "recovering"
        return not is_recovering and self.machine.state.is_initialized

    async def _wait_for_recovery(self) -> None:
        deadline_s = self.loop.time() + RECOVERY_TIMEOUT_S
        while not self._is_serving():
            if self.loop.time() >= deadline_s:
                raise Problem("unavailable", f"{self.name} is recovering")
            await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)

    def _start_barrier(self) -> None:
        """The readers of one loop iteration share one read request and one timer."""
        if delay_s := self._barrier_limiter.acquire_tokens("", 1, self.loop.time()):
            self.loop.call_later(max(delay_s, MIN_TIMER_DELAY_S), self._start_barrier)
            return
        readers, self._next_readers = self._next_readers, []

        def resolve_readers(is_current: bool) -> None:
            for reader in readers:
                resolve_future(reader, is_current)
            readers.clear()

        def finish_barrier() -> None:
            self._outstanding_barrier_count -= 1
            timer.cancel()
            resolve_readers(True)

        if self._outstanding_barrier_count >= MAX_OUTSTANDING_BARRIERS:
            return resolve_readers(False)
        timer = self.loop.call_later(QUORUM_TIMEOUT_S, resolve_readers, False)
        self._outstanding_barrier_count += 1
        self.host.wake()
        self.host.group.request_read(finish_barrier)
