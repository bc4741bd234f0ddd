"""The handle through which a site's services reach its replicated state."""

import asyncio
import time
from collections.abc import Callable

from stickystats.protocol.messages import DatasetOffer, encode
from stickystats.runtime.host import Host
from stickystats.runtime.net.rpc import NotLeader
from stickystats.site.commit.jobs import DrawJob, DrawValues
from stickystats.site.commit.participant import Participant
from stickystats.site.state.commands import RecordSourceCheck, RecordSourceSkip
from stickystats.site.state.machine import SiteMachine

READ_TIMEOUT_S = 2.0


class SiteReplica:
    """Valid on the event loop thread only."""

    def __init__(self, host: Host[Participant]) -> None:
        self._host = host

    @property
    def machine(self) -> SiteMachine:
        """The applied state. A state transfer replaces it, so do not keep it across an await."""
        return self._host.application.machine

    @property
    def is_leader(self) -> bool:
        return self._host.application.reporter is not None

    @property
    def offers(self) -> dict[str, DatasetOffer] | None:
        """The coordinator's latest, by dataset. `None` at a follower, or before any arrive."""
        reporter = self._host.application.reporter
        return None if reporter is None else reporter.offers

    @property
    def is_suspended(self) -> bool:
        return self._host.comparison.is_suspended

    @property
    def leader_term(self) -> int | None:
        return self._host.group.term if self.is_leader else None

    @staticmethod
    def get_time_ms() -> int:
        return time.time_ns() // 1_000_000

    def propose(self, entry: RecordSourceCheck | RecordSourceSkip) -> None:
        self._host.deliver_input(self._host.group.propose, encode(entry))

    def stop_with_error(self, error: Exception) -> None:
        """End the process, for a failure in a callback that no task awaits."""

        def raise_error() -> None:
            raise error

        self._host.deliver_input(raise_error)

    def wake_participant(self) -> Participant:
        """Return the participant for calls that propose or send, with a flush scheduled."""
        self._host.wake()
        return self._host.application

    def is_job_needed(self, job: DrawJob) -> bool:
        """Valid on any thread."""
        return self._host.application.is_job_needed(job)

    def finish_job(self, job: DrawJob, values: DrawValues) -> None:
        self._host.deliver_input(self._host.application.finish_job, job, values)

    def transfer_leadership(self, successor: str) -> None:
        self._host.wake()
        self._host.group.transfer_leadership(successor)

    async def read_machine(self) -> SiteMachine:
        """On the leader, return a state that includes every entry committed before this call."""
        if not self.is_leader or not self.machine.state.key_check_value:
            raise NotLeader
        await self.wait_for_read_index()
        return self.machine

    async def wait_for_read_index(self) -> None:
        """Return once every entry committed before this call is applied; else raise NotLeader."""
        self._host.wake()
        if not await wait_for_callback(self._host.group.request_read, READ_TIMEOUT_S):
            raise NotLeader(f"no quorum confirmed a read within {READ_TIMEOUT_S:g} s")


async def wait_for_callback(
    register_callback: Callable[[Callable[[], None]], None], timeout_s: float
) -> bool:
    """Return whether the callback passed to `register_callback` runs within `timeout_s`."""
    event = asyncio.Event()
    register_callback(event.set)
    try:
        async with asyncio.timeout(timeout_s):
            return await event.wait()
    except TimeoutError:
        return False
