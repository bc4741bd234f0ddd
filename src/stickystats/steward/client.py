"""A steward's blocking client of one site's replicas."""

import asyncio
import logging
import os
import pwd
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from stickystats.protocol.messages import SiteEvent
from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.runtime.config import ConfigError, load_group_config, parse_address
from stickystats.runtime.net.rpc import GroupClient, RpcError, RpcUnavailable
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.site.server.methods import LedgerEntry, Request, ResponseT, call_method
from stickystats.site.server.sources.source_routes import CHECK_TIMEOUT_S
from stickystats.site.server.steward import unconfirmed_changes
from stickystats.site.server.steward.history_server import (
    ROLLBACK_MESSAGE,
    CheckPositions,
    GetEvent,
    GetLocalState,
)
from stickystats.site.server.storage.transfer import UploadCallback, upload_to_majority
from stickystats.site.state import commands
from stickystats.site.state.steward.offers import Approval

DEFAULT_TIMEOUT_S = 30.0
LEADER_CALL_TIMEOUT_S = 4.0
ACTOR_VARIABLE = "STICKYSTATS_ACTOR"
MAX_ACTOR_LENGTH = 200

logger = logging.getLogger(__name__)


class CoordinatorTimeout(RpcError):
    """The site has applied a command, but the coordinator has not logged it yet."""


def get_actor() -> str:
    """Return who runs this process, as the steward's own machine states it."""
    try:
        user = pwd.getpwuid(os.getuid()).pw_name
    except KeyError:
        user = f"uid {os.getuid()}"
    account = f"{user}@{socket.gethostname()}"
    person = os.environ.get(ACTOR_VARIABLE) or os.environ.get("SUDO_USER")
    actor = f"{person} ({account})" if person else account
    if len(actor) > MAX_ACTOR_LENGTH or not actor.isprintable():
        raise ValueError(
            f"the actor {actor[:MAX_ACTOR_LENGTH]!r} must be at most {MAX_ACTOR_LENGTH} printable "
            f"characters; change {ACTOR_VARIABLE}"
        )
    return actor


class StewardClient:
    """A blocking client of one site's replicas. `timeout_s` bounds each wait for a leader."""

    def __init__(
        self,
        site_directory: Path | str,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        warns_of_rollback: bool = True,
    ) -> None:
        config = load_group_config(site_directory)
        if config.role != "site":
            raise ConfigError(f"{site_directory} is the coordinator's directory, not a site's")
        self._timeout_s = timeout_s
        self._directory = Path(site_directory)
        self._unconfirmed_events = unconfirmed_changes.read_unconfirmed_events(self._directory)
        self._checked_events: list[SiteEvent] = []
        self._is_rollback_check_due = warns_of_rollback
        self._client = GroupClient(config)
        self._channels = {name: partial(self._client.call, name) for name in config.peers}
        self._runner = asyncio.Runner()
        self.site_name = config.group
        self.replica_names = list(config.peers)
        self.hosts = {name: parse_address(address)[0] for name, address in config.peers.items()}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._runner:
            self._runner.run(self._client.__aexit__())

    def call_leader(self, request: Request[ResponseT]) -> ResponseT:
        """Send an idempotent `request` to the leader, across elections."""
        if self._is_rollback_check_due:
            self._is_rollback_check_due = False
            lost_events = self.report_lost_events()
            if self.call_leader(GetLocalState()).missing_position is not None:
                logger.warning("warning: %s: %s", self.site_name, ROLLBACK_MESSAGE)
            elif lost_events:
                logger.warning(
                    "warning: a rollback lost changes whose copies are in %s; "
                    "`stickystats site restore` applies them",
                    self._directory,
                )
        return self._runner.run(self._call_leader(request))

    def report_lost_events(self) -> list[SiteEvent]:
        """Return the unconfirmed events that a rollback lost. Only a restore deletes those."""
        positions = [event.position for event in self._unconfirmed_events]
        missing = self.call_leader(CheckPositions(positions)) if positions else []
        self._checked_events = [it for it in self._unconfirmed_events if it.position not in missing]
        return [event for event in self._unconfirmed_events if event.position in missing]

    def read_ledger(self) -> Iterator[LedgerEntry]:
        """Yield one entry per draw identity. Each page is at least as recent as the first call."""
        start = b""
        while True:
            page = self.call_leader(methods.ReadLedger(start))
            yield from page
            if len(page) < methods.LEDGER_PAGE_SIZE:
                return
            start = bytes.fromhex(page[-1].draw) + b"\x00"

    def call_replica(self, name: str, request: Request[ResponseT]) -> ResponseT:
        """Send `request` to one replica, once."""
        return self._runner.run(call_method(self._channels[name], request, LEADER_CALL_TIMEOUT_S))

    def list_approvals(self) -> list[Approval]:
        deadline_s = time.monotonic() + self._timeout_s
        while time.monotonic() < deadline_s:
            if (approvals := self.call_leader(methods.ListApprovals())) is not None:
                return approvals
        raise RpcUnavailable(
            f"the coordinator has not answered {self.site_name} within {self._timeout_s:g} s; "
            "the replicas' node.log files name the cause"
        )

    def submit_command(self, command: commands.StewardCommand) -> int:
        """Apply `command` at the site, at most once, and return its event number."""
        call_id, actor = secrets.token_bytes(16), get_actor()
        while True:  # It repeats only if another client's command was applied meanwhile.
            call = commands.StewardCall(call_id, self.call_leader(methods.GetLastCallId()))
            event_number = self.call_leader(methods.SubmitCommand(command, actor, call))
            if event_number is not None:
                return event_number

    def wait_for_coordinator(
        self, event_number: int, description: str, unerased_replicas: Collection[str] = ()
    ) -> None:
        """Return once the coordinator has logged the event; else raise CoordinatorTimeout."""
        if unerased_replicas:
            description += f" ({', '.join(unerased_replicas)} did not confirm the erasure)"
        deadline_s, is_copied = time.monotonic() + self._timeout_s, False
        with suppress(RpcUnavailable):
            while time.monotonic() < deadline_s:
                if self.call_leader(methods.WaitForEvent(event_number)):
                    events = [it for it in self._checked_events if it.number <= event_number]
                    return self.delete_event_copies(events)
                is_copied = is_copied or self._copy_latest_event()
                if self.call_leader(GetLocalState()).missing_position is not None:
                    raise CoordinatorTimeout(
                        f"{self.site_name} has saved {description}, but {ROLLBACK_MESSAGE}"
                    )
        raise CoordinatorTimeout(
            f"{self.site_name} has saved {description}, but the coordinator has not confirmed it "
            f"within {self._timeout_s:g} s; the site keeps reporting it, so no retry is needed "
            "unless the site is restored from a backup or from old disks before then"
            + f", and the copy in {self._directory} is lost too"
            * is_copied
        )

    def _copy_latest_event(self) -> bool:
        event = self.call_leader(GetEvent())
        try:
            unconfirmed_changes.write_unconfirmed_event(self._directory, event)
        except OSError:  # The message of `CoordinatorTimeout` then claims no copy.
            return False
        self._checked_events.append(event)
        return True

    def delete_event_copies(self, events: list[SiteEvent]) -> None:
        for event in events:
            with suppress(OSError):
                unconfirmed_changes.get_event_path(self._directory, event).unlink()

    def upload_store(
        self, directory: Path, key: StoreKey, erasure_count: int, on_progress: UploadCallback
    ) -> dict[str, str]:
        return self._runner.run(
            upload_to_majority(
                self._channels, directory, key, erasure_count, on_progress, self._timeout_s
            )
        )

    def check_sources(
        self, dataset: str, sources: tuple[SourceFile, ...]
    ) -> dict[str, SourceReport]:
        """Return the report of each replica that answers. A hash is awaited while it progresses."""
        results: dict[str, SourceReport] = {}
        request = methods.CheckSources(dataset, sources, secrets.token_bytes(16))

        async def check_on_replica(name: str) -> None:
            deadline_s = time.monotonic() + self._timeout_s
            with suppress(RpcUnavailable):
                while name not in results and time.monotonic() < deadline_s:
                    result = await call_method(self._channels[name], request, CHECK_TIMEOUT_S)
                    if isinstance(result, SourceReport):
                        results[name] = replace(result, host=self.hosts[name])
                    elif result == "running":
                        deadline_s = time.monotonic() + self._timeout_s
                    elif any(report.has_all_sources() for report in results.values()):
                        return

        self._run_on_replicas(check_on_replica)
        return results

    def call_replicas(
        self, request: Request[ResponseT], timeout_s: float
    ) -> dict[str, ResponseT | RpcError]:
        """Send `request` to every replica at once, and return each one's response or error."""
        results: dict[str, ResponseT | RpcError] = {}

        async def call_replica(name: str) -> None:
            try:
                results[name] = await call_method(self._channels[name], request, timeout_s)
            except RpcError as error:
                results[name] = error

        self._run_on_replicas(call_replica)
        return results

    def _run_on_replicas(self, function: Callable[[str], Awaitable[None]]) -> None:
        async def run_all() -> None:
            await asyncio.gather(*map(function, self._channels))

        self._runner.run(run_all())

    async def _call_leader(self, request: Request[ResponseT]) -> ResponseT:
        deadline_s = time.monotonic() + self._timeout_s
        call_timeout_s = min(self._timeout_s, LEADER_CALL_TIMEOUT_S)
        while True:
            try:
                return await call_method(self._client.call_leader, request, call_timeout_s)
            except RpcUnavailable as error:
                if time.monotonic() >= deadline_s:
                    raise RpcUnavailable(
                        f"no answer from {self.site_name} within {self._timeout_s:g} s; "
                        f"last attempt: {error}"
                    ) from None
                # A paused leader keeps its connection open, but completes no new handshake.
                self._client.close()
